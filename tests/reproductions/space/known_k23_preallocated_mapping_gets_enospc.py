#!/usr/bin/python3
"""After posix_fallocate has succeeded, a write to that range does not lack space.

Trigger: a program preallocates and maps a file of 32 MiB. Another fills the cluster. The first
then stores to its mapping, and calls msync and close.
Control: the cluster is not filled.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case

FILE_SIZE = 32 * MIB
FILL_CLUSTER = """
with open(path, 'wb', buffering=0) as file:
    while True:
        file.write(bytes(1 << 20))
"""


def check_close(cluster):
    writer = Program(path=cluster.mounts[0] / "frame", size=FILE_SIZE)
    writer.run_source("file = open(path, 'w+b', buffering=0)")
    if (
        writer.run_source(
            "ctypes.CDLL(None).fallocate(file.fileno(), 0, ctypes.c_long(0), ctypes.c_long(size))"
        )
        != 0
    ):
        return Verdict(True, "reserved space or an error from fallocate", "an error from fallocate")
    writer.run_source("mapping = mmap.mmap(file.fileno(), size)")
    if not IS_CONTROL:
        assert (
            "Errno 28" in Program(path=cluster.mounts[1] / "cache").try_source(FILL_CLUSTER).error
        )
    result = writer.try_source("mapping[:] = b'x' * size; mapping.flush(); file.close()", 120)
    return Verdict(not result.error, "msync and close to succeed", result.error or "success")


run_case(check_close, disk_size="160M")
