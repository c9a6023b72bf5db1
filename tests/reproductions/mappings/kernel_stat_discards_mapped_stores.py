#!/usr/bin/python3
"""P1: stores through a mapping are in the file when msync and close have succeeded.

Trigger (no fault): node 1 has a large, closed file in its page cache, and node 0 has since
truncated it. A stat on node 1 gets the smaller size, so its thread discards the pages beyond that
size. That thread has a low priority and shares its core with a computation. Meanwhile another
program on node 1 opens the file, extends it, and fills it through a mapping. The stat then discards
those dirty pages too. With --control, the program starts after the stat has returned.
"""

import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case

OLD_SIZE = 512 * MIB
NEW_SIZE = MIB
ROUND_COUNT = 5
FILL_FILE = """
descriptor = os.open(path, os.O_RDWR)
os.ftruncate(descriptor, size)
mapping = mmap.mmap(descriptor, size)
mapping[:] = b'x' * size
"""
CLOSE_FILE = "mapping.flush(); mapping.close(); os.close(descriptor)"


def run_round(writer_path, reader_path):
    """Returns whether the file has the stored bytes."""
    writer_path.touch()
    os.truncate(writer_path, OLD_SIZE)
    with open(reader_path, "rb", buffering=0) as file:
        while file.read(MIB):
            pass
    time.sleep(0.2)  # The kernel sends RELEASE in the background.
    os.truncate(writer_path, 0)

    core = max(os.sched_getaffinity(0))
    computation, lister = Program(), Program(path=reader_path)
    mapper = Program(path=reader_path, size=NEW_SIZE)
    for program in (computation, lister):
        os.sched_setaffinity(program.pid, {core})
    lister.run_source("os.nice(19)")
    lister.send_source("time.sleep(0.1); os.stat(path)")
    computation.send_source("while True: pass")
    result = lister.read_result(60 if IS_CONTROL else 1.5)
    mapper.run_source(FILL_FILE)
    result = result or lister.read_result()
    assert result and not result.error, result
    computation.kill_process()
    mapper.run_source(CLOSE_FILE)
    return writer_path.read_bytes() == b"x" * NEW_SIZE


def check_stores(cluster):
    lost_count = sum(not run_round(*(mount / f"cache{index}" for mount in cluster.mounts[:2]))
                     for index in range(ROUND_COUNT))
    return Verdict(lost_count == 0,
                   f"the stored bytes after a successful msync and close in {ROUND_COUNT} rounds",
                   f"zeros in {lost_count}")


run_case(check_stores, 3, "128M")
