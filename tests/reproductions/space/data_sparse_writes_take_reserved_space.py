#!/usr/bin/python3
"""One-byte writes make a commit store 1 MiB of zeros each, so close fails with ENOSPC after write
succeeded.

Trigger: a sparse file has 384 small extents in each MiB, and one more byte is written to each
MiB. With --control, the file has 300 extents in each MiB, so no window is rewritten.
"""

import os

import search_path  # noqa: F401
from data_support import IS_CONTROL, MIB, run_case

WINDOW_COUNT, EXTENT_STRIDE = 256, 2700


def check_close(cluster):
    path = cluster.mounts[0] / "sparse"
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    for window in range(WINDOW_COUNT):
        for index in range(300 if IS_CONTROL else 384):
            os.pwrite(descriptor, b"x", window * MIB + index * EXTENT_STRIDE)
    os.fsync(descriptor)
    usage = os.statvfs(path)
    free_mib = usage.f_bavail * usage.f_frsize // MIB
    offsets = []
    try:
        for offset in range(MIB - 1, WINDOW_COUNT * MIB, MIB):
            os.pwrite(descriptor, b"y", offset)
            offsets.append(offset)
    except OSError as error:
        print(f"write failed: {error}")
    outcome = "success"
    try:
        os.close(descriptor)
    except OSError as error:
        outcome = error.strerror
    reader = os.open(cluster.mounts[1] / path.name, os.O_RDONLY)
    missing_count = sum(os.pread(reader, 1, offset) != b"y" for offset in offsets)
    os.close(reader)
    path.unlink()
    (cluster.mounts[1] / "frame").write_bytes(bytes(MIB))
    return missing_count > 0, (
        f"expected close to store {len(offsets)} accepted bytes with {free_mib} MiB free, "
        f"got {outcome} and {missing_count} missing"
    )


run_case(check_close, 3, disk_size="128M", is_timeout_a_bug=True)
