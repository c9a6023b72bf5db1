#!/usr/bin/python3
"""Writes within the documented size of an atomic write interleave across nodes.

Trigger: two nodes keep overwriting one range with pwrite calls of 1 MiB, one from a buffer that
is not page-aligned, as malloc returns it. No fault. With --writev, the call has 200 segments of
64 bytes that each cross a page boundary. With --control, the buffers are page-aligned.
"""

import mmap
import multiprocessing
import os
import time
import sys

import search_path  # noqa: F401
from data_support import IS_CONTROL, MIB, run_case

ROUND_COUNT = 100
BUFFER_OFFSET = 0 if IS_CONTROL else 4096 - 32


def overwrite_range(path, letter, barrier, stop_event):
    buffer = mmap.mmap(-1, 2 * MIB)
    buffer.write(letter * len(buffer))
    view = memoryview(buffer)[BUFFER_OFFSET if letter == b"a" else 0:]
    segments = (
        [view[index * 8192:][:64] for index in range(200)]
        if "--writev" in sys.argv
        else [view[:MIB]]
    )
    for _ in range(ROUND_COUNT):
        descriptor = os.open(path, os.O_WRONLY)
        barrier.wait()
        while not stop_event.is_set():
            assert os.pwritev(descriptor, segments, 0) == sum(map(len, segments))
        os.close(descriptor)
        barrier.wait()


def check_overwrites(cluster):
    (cluster.mounts[2] / "tile").touch()
    barrier, stop_event = multiprocessing.Barrier(3, timeout=30), multiprocessing.Event()
    for mount, letter in zip(cluster.mounts, (b"a", b"b")):
        multiprocessing.Process(
            target=overwrite_range, args=(mount / "tile", letter, barrier, stop_event)
        ).start()
    mixed_count = 0
    for _ in range(ROUND_COUNT):
        stop_event.clear()
        barrier.wait()
        time.sleep(0.05)
        stop_event.set()
        barrier.wait()
        contents = (cluster.mounts[2] / "tile").read_bytes()
        mixed_count += b"a" in contents and b"b" in contents
    return (
        mixed_count > 0,
        f"expected one node's bytes after each of {ROUND_COUNT} rounds, got a mix after "
        f"{mixed_count}",
    )


run_case(check_overwrites, 3)
