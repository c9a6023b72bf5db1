#!/usr/bin/python3
"""A block without a valid copy reads as an error, never as absent or older.

Trigger: a file is rewritten and closed. Both storage nodes crash. One bit of the last journal
batch is flipped on each of the two disks, and both nodes start again.
Control: the bit is flipped on only one disk.
"""

import contextlib
import os
import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    KIB,
    MIB,
    Program,
    Verdict,
    crash_nodes,
    run_case,
)

JOURNAL_END = 16 * MIB + 8 * KIB


def flip_journal_bit(disk_path, contents):
    with open(disk_path, "r+b") as disk:
        offset = disk.read(JOURNAL_END).index(contents)
        os.pwrite(disk.fileno(), bytes([contents[0] ^ 1]), offset)
        os.fsync(disk.fileno())


def check_contents(cluster):
    (cluster.mounts[3] / "frame").write_bytes(b"old")
    time.sleep(5)
    contents = b"new-" + os.urandom(8).hex().encode()
    with open(cluster.mounts[3] / "frame", "r+b") as file:
        file.write(contents)
    crash_nodes(cluster, 3, 4)
    for index in (3,) if IS_CONTROL else (3, 4):
        flip_journal_bit(cluster.get_data_directory(index) / "disk", contents)
    cluster.launch_nodes(3, 4)
    with contextlib.suppress(AssertionError):
        cluster.wait_for_recovery(45)
    result = Program(path=cluster.mounts[0] / "frame").try_source("path.read_bytes()", 15)
    return Verdict(
        result.value == contents or (bool(result.error) and not IS_CONTROL),
        f"{contents}, an error or a stall",
        f"{result.error or result.value} with health {cluster.get_status()['health']}",
    )


run_case(check_contents, 5, "128M", DISKLESS_CONTROLLERS)
