#!/usr/bin/python3
"""An open long after a peer's close reads the file's old contents.

Trigger (no fault): node 1 has read a file. Node 0 rewrites its last page and closes it. Three
processes on node 1 then open the file a few milliseconds apart: read-only, O_RDWR, and read-
only. The last one reads the last page. With --control, each open returns before the next one
starts.
"""

import os
import time

import search_path  # noqa: F401

from history_support import run_case, start_call

ROUND_COUNT = 8
PAGE_SIZE = 4096
FILE_SIZE = 128 << 20
OPEN_INTERVAL_SECONDS = 0.003


def make_page(version):
    return bytes([version]) * PAGE_SIZE


def read_last_page(path, flags, start_time):
    time.sleep(max(0, start_time - time.monotonic()))
    descriptor = os.open(path, flags)
    page = os.pread(descriptor, PAGE_SIZE, FILE_SIZE - PAGE_SIZE)
    time.sleep(0.1)
    os.close(descriptor)
    return page


def open_concurrently(cluster, is_control):
    writer_path, reader_path = (cluster.mounts[node] / "cache.abc" for node in (0, 1))
    writer_path.write_bytes(make_page(1) * (FILE_SIZE // PAGE_SIZE))
    interval = 0.5 if is_control else OPEN_INTERVAL_SECONDS
    stale_count = 0
    for version in range(2, ROUND_COUNT + 2):
        with open(reader_path, "rb", buffering=0) as file:
            while file.read(1 << 20):
                pass
        with open(writer_path, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), make_page(version), FILE_SIZE - PAGE_SIZE)
        start_time = time.monotonic() + 1.5
        calls = [
            start_call(read_last_page, reader_path, flags, start_time + index * interval)
            for index, flags in enumerate((os.O_RDONLY, os.O_RDWR, os.O_RDONLY))
        ]
        versions = [get_result()[0] for get_result in calls]
        print(f"closed version {version}, read versions {versions}")
        stale_count += versions != [version] * len(calls)
    return stale_count, (
        f"expected the closed contents in {ROUND_COUNT} rounds, got old contents in {stale_count}"
    )


run_case(open_concurrently)
