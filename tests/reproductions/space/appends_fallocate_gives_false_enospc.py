#!/usr/bin/python3
"""fallocate succeeds for a size that `df` shows as free and that can be written.

Trigger: fallocate of 90% of the free space of an empty cluster. There is no fault.
Control: the same size is written without fallocate.
"""

import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case


def check_allocation(cluster):
    usage = os.statvfs(cluster.mounts[0])
    available_mib = usage.f_bavail * usage.f_frsize // MIB
    size_mib = available_mib * 9 // 10
    expected = f"room for {size_mib} MiB with {available_mib} MiB free"
    try:
        with open(cluster.mounts[0] / "cache", "wb") as file:
            if not IS_CONTROL:
                os.posix_fallocate(file.fileno(), 0, size_mib * MIB)
            for _ in range(size_mib):
                file.write(b"x" * MIB)
    except OSError as error:
        return Verdict(False, expected, str(error))
    return Verdict(True, expected, "no error")


run_case(check_allocation, 3, "256M")
