#!/usr/bin/python3
"""fallocate reserves its range while the file stays open and no peer changes it.

Trigger: node 0 preallocates 100 MiB, and then creates many unrelated files. Node 1
fills the cluster, and node 0 writes its range. There is no fault.
Control: there are no unrelated files.
"""

import contextlib
import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case

SIZE = 100 * MIB
FILE_COUNT = 30_000


def check_reservation(cluster):
    file = open(cluster.mounts[0] / "cache", "wb")
    os.posix_fallocate(file.fileno(), 0, SIZE)
    for index in range(0 if IS_CONTROL else FILE_COUNT):
        os.close(os.open(cluster.mounts[0] / str(index), os.O_CREAT))
    with contextlib.suppress(OSError):
        (cluster.mounts[1] / "filler").write_bytes(b"y" * 4 * SIZE)
    try:
        file.write(b"x" * SIZE)
        file.close()
    except OSError as error:
        return Verdict(False, "room for the preallocated range", str(error))
    return Verdict(True, "room for the preallocated range", "no error")


run_case(check_reservation, 3, "256M", settings={"0:memory_budget": "64M"}, timeout=80)
