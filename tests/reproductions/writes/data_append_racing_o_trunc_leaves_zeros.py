#!/usr/bin/python3
"""An O_APPEND write that races with an O_TRUNC open on the same node lands at the old size.

Trigger: one process appends lines to a log, and another runs `: > log`. No fault.
With --control, the truncation is truncate(2), which the kernel serializes with writes.
"""

import multiprocessing
import os
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, MIB, run_case

ROUND_COUNT = 30
LINE = b"x" * 99 + b"\n"


def append_lines(path, stop_event):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_event.is_set():
        os.write(descriptor, LINE)
        time.sleep(0.0001)
    os.close(descriptor)


def check_truncations(cluster):
    zero_counts = []
    for index in range(ROUND_COUNT):
        path = cluster.mounts[0] / f"log{index}"
        path.write_bytes(LINE * (MIB // len(LINE)))
        stop_event = multiprocessing.Event()
        appender = multiprocessing.Process(target=append_lines, args=(path, stop_event))
        appender.start()
        time.sleep(0.1)
        if IS_CONTROL:
            os.truncate(path, 0)
        else:
            os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
        time.sleep(0.02)
        stop_event.set()
        appender.join()
        assert appender.exitcode == 0
        if zero_count := (cluster.mounts[1] / path.name).read_bytes().count(0):
            zero_counts.append(zero_count)
    return bool(zero_counts), (
        f"expected no NUL byte in {ROUND_COUNT} truncated logs, got {len(zero_counts)} logs with "
        f"up to {max(zero_counts, default=0)} NUL bytes"
    )


run_case(check_truncations, 3)
