#!/usr/bin/python3
"""No call fails on a node without a fault.

Trigger: programs on two nodes each lock their own 64-byte record of one file with fcntl, store
to it through a shared mapping, call msync and unlock. The records are in one page.
Control: the records are in different pages.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

LOCK_AND_STORE = """
file = open(path, 'r+b')
mapping = mmap.mmap(file.fileno(), 0)
fcntl.lockf(file, fcntl.LOCK_EX, 64, offset)
mapping[offset] = 1
"""
FLUSH_AND_UNLOCK = "mapping.flush(); fcntl.lockf(file, fcntl.LOCK_UN, 64, offset)"


def check_stores(cluster):
    (cluster.mounts[0] / "records").write_bytes(bytes(8192))
    offsets = [0, 4096 if IS_CONTROL else 64]
    programs = [
        Program(path=mount / "records", offset=offset)
        for mount, offset in zip(cluster.mounts, offsets)
    ]
    results = [
        program.try_source(source, 20)
        for source in (LOCK_AND_STORE, FLUSH_AND_UNLOCK, "mapping[offset]")
        for program in programs
    ]
    errors = [result.error for result in results if result.error]
    contents = (cluster.mounts[2] / "records").read_bytes()
    values = [contents[offset] for offset in offsets]
    return Verdict(
        not errors and values == [1, 1], "the values [1, 1] and no error", f"{values} and {errors}"
    )


run_case(check_stores)
