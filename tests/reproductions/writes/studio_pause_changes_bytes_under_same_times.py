#!/usr/bin/python3
"""A file's contents do not change while its size, mtime and ctime all stay the same.

Trigger (one pause): node 0 overwrites 2.7 MB in place, and is paused after it has committed the
first 2 MiB with the time of its last write. It commits the rest after the pause, with that same
time. rsync, restic and borg compare only such metadata, so they keep the mixed copy that they
read during the pause. With --control, node 0 is not paused.
"""

import contextlib
import os
import signal
import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case

WRITE_SIZES = (900_000,) * 3


def read_state(path):
    status = path.stat()
    return (
        status.st_ino,
        status.st_size,
        status.st_mtime_ns,
        status.st_ctime_ns,
    ), path.read_bytes().count(b"n")


def check_metadata_after_pause(cluster):
    writer_path, reader_path = (mount / "cache" for mount in cluster.mounts[:2])
    reader_path.write_bytes(b"o" * sum(WRITE_SIZES))
    descriptor = os.open(writer_path, os.O_WRONLY)
    for size in WRITE_SIZES:
        os.write(descriptor, b"n" * size)
    time.sleep(0.7)
    if not IS_CONTROL:
        cluster.signal_node(0, signal.SIGSTOP)
    old_metadata, old_count = read_state(reader_path)
    cluster.signal_node(0, signal.SIGCONT)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    new_metadata, new_count = read_state(reader_path)
    hidden_count = new_count - old_count if new_metadata == old_metadata else 0
    return (
        hidden_count != 0,
        f"expected 0 changed bytes under the same size, mtime and ctime, got {hidden_count}",
    )


run_case(check_metadata_after_pause)
