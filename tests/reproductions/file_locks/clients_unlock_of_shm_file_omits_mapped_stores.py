#!/usr/bin/python3
"""DUR-1: releasing an exclusive lock makes the stores through a mapping of that file durable.

Two nodes increment a mapped counter in turn, under flock(2), or with --fcntl under a whole-file
fcntl(2) lock. Trigger (no fault): the file's name ends with "-shm", although it is not SQLite's.
--control uses another name.
"""

import sys

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

LOCK_FUNCTION = "fcntl.lockf" if "--fcntl" in sys.argv else "fcntl.flock"


def check_increments(cluster):
    name = "counter" if IS_CONTROL else "counter-shm"
    (cluster.mounts[0] / name).write_bytes(b"\0")
    programs = [Program(path=mount / name) for mount in cluster.mounts[:2]]
    for program in programs:
        program.run_source("file = open(path, 'r+b'); mapping = mmap.mmap(file.fileno(), 1)")
    values = []
    for program in programs * 2:
        program.run_source(
            f"{LOCK_FUNCTION}(file, fcntl.LOCK_EX); value = mapping[0] = mapping[0] + 1;"
            f"{LOCK_FUNCTION}(file, fcntl.LOCK_UN)"
        )
        values.append(program.run_source("value"))
    expected = [1, 2, 3, 4]
    return Verdict(values == expected, f"the values {expected}", values)


run_case(check_increments)
