#!/usr/bin/python3
"""`write` reserves space, so `close` does not fail with ENOSPC (docs/space.md#reservations).

Trigger: a program overwrites one 4 KiB record in each MiB of a file, 128 times. The last commit
rewrites every 1 MiB window of the file in one transaction, which needs more than the free space.
No node or disk fails. With --control, the cluster has no filler file.
"""

import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, KIB, MIB, Verdict, run_case

WINDOW_COUNT = 64
PASS_COUNT = 128
FREE_BYTES = 20 * MIB


def overwrite_records(path, contents, pass_index):
    """Returns the error of `close`, or None. A failed write raises OSError."""
    descriptor = os.open(path, os.O_WRONLY)
    for window_index in range(WINDOW_COUNT):
        offset = window_index * MIB + pass_index * 4 * KIB
        record = contents[offset:offset + 4 * KIB] = os.urandom(4 * KIB)
        assert os.pwrite(descriptor, record, offset) == len(record)
    try:
        os.close(descriptor)
    except OSError as error:
        return error
    return None


def get_free_bytes(mount):
    usage = os.statvfs(mount)
    return usage.f_bavail * usage.f_frsize


def overwrite_on_filled_cluster(cluster):
    mount = cluster.mounts[0]
    path = mount / "table"
    contents = bytearray(os.urandom(WINDOW_COUNT * MIB))
    path.write_bytes(contents)
    for pass_index in range(PASS_COUNT - 4):
        assert overwrite_records(path, contents, pass_index) is None
    time.sleep(12)  # The figures of statvfs can be 7 s old.
    if not IS_CONTROL:
        for index in range((get_free_bytes(mount) - FREE_BYTES) // MIB):
            (cluster.mounts[index % 3] / f"filler{index}").write_bytes(bytes(MIB))
    time.sleep(8)
    free_bytes = get_free_bytes(mount)
    errors = [
        str(error)
        for pass_index in range(PASS_COUNT - 4, PASS_COUNT)
        if (error := overwrite_records(path, contents, pass_index))
    ]
    is_complete = (cluster.mounts[1] / path.name).read_bytes() == contents
    return Verdict(
        is_complete and not errors,
        f"each close to store its 256 KiB, with {free_bytes // MIB} MiB free",
        f"close errors {errors}, {is_complete=}",
    )


run_case(overwrite_on_filled_cluster, 3, "256M")
