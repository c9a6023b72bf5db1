#!/usr/bin/python3
"""Without a fault, the rename of one file does not stall calls on unrelated files for seconds.

Trigger: a process fills 512 MiB through a shared mapping, and moves the file to another directory.
Meanwhile another process of the node renames an empty file between two other directories.
Control: the first process calls msync before its rename.
"""

import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case

FILL_MAPPING = """
descriptor = os.open(mount / 'work/frame', os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, size)
mapping = mmap.mmap(descriptor, size)
mapping[:] = b'x' * size
"""


def check_rename(cluster):
    mount = cluster.mounts[0]
    for name in ("work", "output", "a", "b"):
        (mount / name).mkdir()
    paths = [mount / "a/file", mount / "b/file"]
    paths[0].touch()
    writer = Program(mount=mount, size=512 * MIB, calls_msync=IS_CONTROL)
    writer.run_source(FILL_MAPPING)
    publication_time = time.monotonic()
    writer.send_source(
        "calls_msync and mapping.flush(); os.rename(mount / 'work/frame', mount / 'output/frame')"
    )
    max_duration = 0
    while not (result := writer.read_result(0.02)):
        start_time = time.monotonic()
        os.rename(*paths)
        max_duration = max(max_duration, time.monotonic() - start_time)
        paths.reverse()
    assert not result.error, result.error
    return Verdict(
        max_duration < 2,
        "unrelated renames of under 2 s",
        f"{max_duration:.1f} s, and {time.monotonic() - publication_time:.1f} s for the writer",
    )


run_case(check_rename, 3, "640M")
