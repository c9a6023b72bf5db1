#!/usr/bin/python3
"""RENAME_EXCHANGE commits the buffered writes of only its first path.

Trigger: a node writes an open file, calls renameat2("frame", "frame.new", RENAME_EXCHANGE), and
is killed. With --control, the two paths are passed in the other order.
"""

import os
import signal

import search_path  # noqa: F401
from data_support import IS_CONTROL, check_result, libc, run_case

AT_FDCWD, RENAME_EXCHANGE = -100, 2
CONTENTS = b"new" * 10000


def check_exchange(cluster):
    final_path, new_path = cluster.mounts[0] / "frame", cluster.mounts[0] / "frame.new"
    final_path.write_bytes(b"old")
    os.write(os.open(new_path, os.O_CREAT | os.O_WRONLY), CONTENTS)
    first_path, second_path = (new_path, final_path) if IS_CONTROL else (final_path, new_path)
    check_result(
        libc.renameat2(AT_FDCWD, bytes(first_path), AT_FDCWD, bytes(second_path), RENAME_EXCHANGE)
    )
    cluster.signal_node(0, signal.SIGKILL)
    contents = (cluster.mounts[1] / "frame").read_bytes()
    return contents != CONTENTS, f"expected {len(CONTENTS)} bytes in 'frame', got {len(contents)}"


run_case(check_exchange, 3)
