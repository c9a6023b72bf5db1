#!/usr/bin/python3
"""Hole punches split extents without a limit, until a map page exceeds 1 MiB and the node aborts.

Trigger: about 52,000 small holes in 64 MiB of one file, such as every second sector. No fault.
To need only about 20,000 punches, this script starts with 384 extents per MiB, at an offset
whose encoding is long. With --control, each hole is at the start of an extent and splits none.
"""

import errno
import os
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, MIB, punch_hole, run_case

FIRST_OFFSET = 1 << 49
EXTENT_SIZE, EXTENT_STRIDE, HOLE_SIZE = 2048, 2560, 512
OFFSETS = [
    FIRST_OFFSET + window * MIB + index * EXTENT_STRIDE
    for window in range(64)
    for index in range(384)
]


def check_punches(cluster):
    descriptor = os.open(cluster.mounts[0] / "image", os.O_CREAT | os.O_RDWR)
    for offset in OFFSETS:
        os.pwrite(descriptor, b"x" * EXTENT_SIZE, offset)
    os.fsync(descriptor)
    for punch_count, offset in enumerate(OFFSETS, 1):
        try:
            punch_hole(descriptor, offset + (0 if IS_CONTROL else HOLE_SIZE), HOLE_SIZE)
        except OSError as error:
            if error.errno not in (errno.ENOTCONN, errno.ECONNABORTED):
                break
            time.sleep(1)
            lines = [line for line in cluster.read_log(0).splitlines() if "check failed" in line]
            return (
                True,
                f"expected a running node, got an exit at punch {punch_count}: {lines[-1:]}",
            )
    return False, f"expected a running node, got one after {punch_count} punches"


run_case(check_punches, 3, timeout=220)
