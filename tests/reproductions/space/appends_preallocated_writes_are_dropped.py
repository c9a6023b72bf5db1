#!/usr/bin/python3
"""`write` reserves its space, so `close` does not fail with ENOSPC.

Trigger: node 0 preallocates 200 MiB, node 1 writes 80 MiB, and node 2 of 3 is killed. Then node 0
writes its file until a write fails.
Control: node 0 sets the size with ftruncate.
"""

import contextlib
import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case, wait_for_fence

SIZE = 200 * MIB


def check_close(cluster):
    descriptor = os.open(cluster.mounts[0] / "cache", os.O_RDWR | os.O_CREAT)
    if IS_CONTROL:
        os.ftruncate(descriptor, SIZE)
    else:
        os.posix_fallocate(descriptor, 0, SIZE)
    with contextlib.suppress(OSError):  # See appends_fallocate_gives_false_enospc.py.
        (cluster.mounts[1] / "other").write_bytes(b"y" * 80 * MIB)
    cluster.kill_nodes(2)
    wait_for_fence(cluster, 2)
    time.sleep(4)
    written_size = 0
    with contextlib.suppress(OSError):
        while written_size < SIZE:
            written_size += os.write(descriptor, b"x" * MIB)
    close_error = None
    try:
        os.close(descriptor)
    except OSError as error:
        close_error = error
    stored_size = (cluster.mounts[1] / "cache").read_bytes().count(b"x")
    return Verdict(
        close_error is None and stored_size == written_size,
        f"a successful close and {written_size} bytes",
        f"{close_error or 'no error'} and {stored_size} bytes",
    )


run_case(check_close, 3, "256M")
