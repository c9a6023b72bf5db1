#!/usr/bin/python3
"""An open with O_TRUNC that races with an O_APPEND writer on the same node leaves a file of zeros.

Trigger, without any fault: `: > log` while a process on that node appends to the log. After both
have closed the file, another node reads it. With --control, ftruncate replaces O_TRUNC.
"""

import os
import threading
import time

import search_path  # noqa: F401

from history_support import run_case

ROUND_COUNT = 30
# Over 512 KiB of buffered data, so that the truncation first waits for an upload.
INITIAL_LINE_COUNT = 4000
LINE = b"frame 1042: bucket 17 of 64 rendered".ljust(199) + b"\n"
APPEND_INTERVAL = 0.0002


def append_lines(path, stop_event):
    with open(path, "ab", buffering=0) as log:
        log.write(LINE * INITIAL_LINE_COUNT)
        while not stop_event.wait(APPEND_INTERVAL):
            log.write(LINE)


def truncate_during_appends(cluster, is_control):
    zero_counts = []
    for round_index in range(ROUND_COUNT):
        path = cluster.mounts[0] / f"render{round_index}.log"
        path.touch()
        stop_event = threading.Event()
        writer = threading.Thread(target=append_lines, args=(path, stop_event))
        writer.start()
        time.sleep(0.3)
        descriptor = os.open(path, os.O_WRONLY | (0 if is_control else os.O_TRUNC))
        if is_control:
            os.ftruncate(descriptor, 0)
        os.close(descriptor)
        stop_event.set()
        writer.join()
        zero_counts.append((cluster.mounts[1] / path.name).read_bytes().count(0))
    damaged_count = sum(map(bool, zero_counts))
    return damaged_count, (
        f"expected no zero byte in {len(zero_counts)} truncated logs, got "
        f"{damaged_count} logs with up to {max(zero_counts)} zero bytes"
    )


run_case(truncate_during_appends)
