#!/usr/bin/python3
"""Writes that wait for the node's own GETATTR stop the node from reading it, and every call on the
mount stalls.

Trigger: 256 threads each extend their own file by 1 MiB, after a reader has cached a page of it.
No fault. With --io-uring, one write of 256 MiB does that. With --control, nothing has read the
files.
"""

import multiprocessing
import os
import threading
import time
import sys

import search_path  # noqa: F401
import asynchronous_io as aio
from data_support import IS_CONTROL, MIB, run_case

TOTAL_MIB, MAX_STALL_SECONDS = 256, 6


def open_followed_file(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"header")
    if not IS_CONTROL:
        os.read(os.open(path, os.O_RDONLY), 6)
    return descriptor


def measure_latency(path, stop_event, max_latency):
    while not stop_event.wait(0.02):
        start_time = time.monotonic()
        path.read_bytes()
        max_latency.value = max(max_latency.value, time.monotonic() - start_time)


def check_latency(cluster):
    mount = cluster.mounts[0]
    (mount / "unrelated").write_bytes(b"x")
    stop_event, max_latency = multiprocessing.Event(), multiprocessing.Value("d")
    prober = multiprocessing.Process(
        target=measure_latency, args=(mount / "unrelated", stop_event, max_latency)
    )
    prober.start()
    if "--io-uring" in sys.argv:
        result = aio.run_io_uring_request(
            aio.IORING_OP_WRITE, open_followed_file(mount / "cache"), bytes(TOTAL_MIB * MIB)
        )
        assert result > 0
    else:
        barrier, contents = threading.Barrier(TOTAL_MIB), b"x" * (MIB - 4096)

        def extend_file(descriptor):
            barrier.wait()
            os.write(descriptor, contents)

        threads = [
            threading.Thread(
                target=extend_file, args=(open_followed_file(mount / f"frame{index}"),)
            )
            for index in range(TOTAL_MIB)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    stop_event.set()
    prober.join()
    return max_latency.value > MAX_STALL_SECONDS, (
        f"expected a read of an unrelated file within {MAX_STALL_SECONDS} s, got "
        f"{max_latency.value:.1f} s"
    )


run_case(check_latency, 3)
