#!/usr/bin/python3
"""A turn of the event loop is short, so that the node keeps its lease.

Trigger (no fault): a program reads a sparse file of 6 GiB, unlinks it and closes it. Another
call on the mount then waits for about 0.2 s per GiB. With --control, the file is closed before
the unlink.
"""

import os
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

FILE_SIZE = 6 << 30
MAX_LATENCY = 0.5
ROUND_COUNT = 3


def measure_latency(mount):
    path = mount / "cache.abc"
    with open(path, "wb") as file:
        file.truncate(FILE_SIZE)
    buffer = bytearray(4 << 20)
    with open(path, "rb", buffering=0) as file:
        while file.readinto(buffer):
            pass
        if IS_CONTROL:
            file.close()
            time.sleep(0.1)
        path.unlink()
    max_latency = 0
    for _ in range(20):
        start_time = time.monotonic()
        os.close(os.open(mount, os.O_RDONLY))
        max_latency = max(max_latency, time.monotonic() - start_time)
        time.sleep(0.01)
    return round(max_latency, 2)


def check_latency(cluster):
    latencies = sorted(measure_latency(cluster.mounts[0]) for _ in range(ROUND_COUNT))
    return latencies[ROUND_COUNT // 2] > MAX_LATENCY, (
        f"expected a median stall of at most {MAX_LATENCY} s, got {latencies}"
    )


run_case(check_latency)
