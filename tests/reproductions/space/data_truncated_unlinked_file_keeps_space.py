#!/usr/bin/python3
"""Truncating an unlinked, open file frees nothing beyond its first 64 MiB until it is closed.

Trigger: a scratch file (open, then unlink) is filled and truncated to size 0, and stays open.
Another file of the same size then gets ENOSPC. No fault. With --control, the file keeps its
name.
"""

import errno
import os
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, MIB, run_case

FILE_MIB = 400


def fill_file(descriptor):
    for index in range(FILE_MIB):
        try:
            os.write(descriptor, b"x" * MIB)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return index
    os.fsync(descriptor)
    return FILE_MIB


def check_space(cluster):
    path = cluster.mounts[0] / "scratch"
    scratch = os.open(path, os.O_CREAT | os.O_RDWR)
    if not IS_CONTROL:
        path.unlink()
    assert fill_file(scratch) == FILE_MIB
    os.ftruncate(scratch, 0)
    time.sleep(20)
    usage = os.statvfs(cluster.mounts[1])
    used_mib = (usage.f_blocks - usage.f_bavail) * usage.f_frsize // MIB
    written_mib = fill_file(os.open(cluster.mounts[1] / "frame", os.O_CREAT | os.O_WRONLY))
    return written_mib < FILE_MIB, (
        f"expected room for {FILE_MIB} MiB 20 s after the truncation, got {written_mib} MiB "
        f"({used_mib} MiB were in use)"
    )


run_case(check_space, 3, disk_size="400M")
