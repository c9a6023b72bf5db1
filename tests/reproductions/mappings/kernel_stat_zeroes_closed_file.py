#!/usr/bin/python3
"""P2: an open after a peer's close reads the closed contents.

Trigger (no fault): node 1 has a large, closed file in its page cache. Node 0 rewrites it with
O_TRUNC. A stat on node 1 gets the size of the header, so its thread discards the pages beyond that
size, and then zeroes the rest of the first page. That thread has a low priority and shares its core
with computations. Meanwhile node 0 closes the file, and another program on node 1 opens and reads
it. With --control, that program starts after the stat has returned.
"""

import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case

FILE_SIZE = 512 * MIB
HEADER_SIZE = 1000
CONTENTS = b"x" * 8192  # The rest of the file is a hole.
COMPUTATION_COUNT = 4
ROUND_COUNT = 5


def read_prefix(path, caches_file=False):
    with open(path, "rb", buffering=0) as file:
        prefix = file.read(len(CONTENTS))
        while caches_file and file.read(MIB):
            pass
    return prefix


def run_round(writer_path, reader_path):
    """Returns whether every read had the closed contents."""
    writer_path.touch()
    os.truncate(writer_path, FILE_SIZE)
    read_prefix(reader_path, caches_file=True)
    time.sleep(0.2)  # The kernel sends RELEASE in the background.
    lister = Program(path=reader_path)
    computations = [Program() for _ in range(COMPUTATION_COUNT)]
    for program in (lister, *computations):
        os.sched_setaffinity(program.pid, {max(os.sched_getaffinity(0))})
    lister.run_source("os.nice(19)")

    with open(writer_path, "wb", buffering=0) as file:
        file.write(CONTENTS[:HEADER_SIZE])
        lister.send_source("time.sleep(0.1); os.stat(path)")
        for computation in computations:
            computation.send_source("while True: pass")
        result = lister.read_result(60 if IS_CONTROL else 2)
        file.write(CONTENTS[HEADER_SIZE:])
        file.truncate(FILE_SIZE)
    is_correct = read_prefix(reader_path, caches_file=True) == CONTENTS
    while is_correct and not result:
        result = lister.read_result(0.05)
        is_correct = read_prefix(reader_path) == CONTENTS
    for computation in computations:
        computation.kill_process()
    writer_path.unlink()
    return is_correct


def check_reads(cluster):
    wrong_count = sum(not run_round(*(mount / f"cache{index}" for mount in cluster.mounts[:2]))
                      for index in range(ROUND_COUNT))
    return Verdict(wrong_count == 0, f"the closed contents in {ROUND_COUNT} rounds",
                   f"other bytes in {wrong_count}")


run_case(check_reads, 3, "256M", timeout=280)
