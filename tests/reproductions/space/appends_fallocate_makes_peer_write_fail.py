#!/usr/bin/python3
"""A file that fits can be written, also after another node has preallocated it.

Trigger: node 0 preallocates a file of 60% of the free space and keeps it open, as rank 0 of a
parallel job does. Node 1 writes it once. There is no fault.
Control: node 0 sets the size with ftruncate.
"""

import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case


def check_write(cluster):
    usage = os.statvfs(cluster.mounts[0])
    available_mib = usage.f_bavail * usage.f_frsize // MIB
    size_mib = available_mib * 6 // 10
    descriptor = os.open(cluster.mounts[0] / "cache", os.O_RDWR | os.O_CREAT)
    if IS_CONTROL:
        os.ftruncate(descriptor, size_mib * MIB)
    else:
        os.posix_fallocate(descriptor, 0, size_mib * MIB)
    expected = f"{size_mib} MiB written with {available_mib} MiB free"
    written_mib = 0
    try:
        with open(cluster.mounts[1] / "cache", "r+b") as file:
            for written_mib in range(size_mib):
                file.write(b"x" * MIB)
    except OSError as error:
        return Verdict(False, expected, f"{error} after {written_mib} MiB")
    return Verdict(True, expected, "no error")


run_case(check_write, 3, "256M")
