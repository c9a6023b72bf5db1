#!/usr/bin/python3
"""A turn of the event loop is short, whatever the size of a closed file.

Trigger (no fault, idle CPUs): a job opens an existing file with O_RDWR, reads it through a mapping,
removes it and closes it. Another process keeps calling statfs(2) on the same mount. With
--control, the job opens the file with O_RDONLY.
"""

import mmap
import multiprocessing
import os
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

FILE_SIZE_GIB = 4  # Beyond this, the node drops the pages to bound their checksums.
MAX_STALL_SECONDS = 0.25
ROUND_COUNT = 3


def measure_stalls(mount, max_stall, stop_event):
    while not stop_event.is_set():
        start_time = time.monotonic()
        os.statvfs(mount)
        max_stall.value = max(max_stall.value, time.monotonic() - start_time)
        time.sleep(0.002)


def measure_close(cluster):
    """Returns the longest stall in seconds."""
    path = cluster.mounts[1] / "simulation.cache"
    with open(path, "wb") as file:
        file.truncate(FILE_SIZE_GIB << 30)
    descriptor = os.open(path, os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
        for offset in range(0, len(mapping), 1 << 16):
            assert mapping[offset] == 0
    path.unlink()
    max_stall, stop_event = multiprocessing.RawValue("d"), multiprocessing.Event()
    if (pid := os.fork()) == 0:
        os.close(descriptor)
        measure_stalls(cluster.mounts[1], max_stall, stop_event)
        os._exit(0)
    time.sleep(1)
    max_stall.value = 0
    os.close(descriptor)
    time.sleep(3)
    stop_event.set()
    os.waitpid(pid, 0)
    return round(max_stall.value, 2)


def check_closes(cluster):
    stalls = [measure_close(cluster) for _ in range(ROUND_COUNT)]
    fence_count = (cluster.directory / "node/1/log").read_text().count("was fenced; rejoining")
    return max(stalls) > MAX_STALL_SECONDS, (
        f"expected stalls under {MAX_STALL_SECONDS} s after closing {FILE_SIZE_GIB} GiB, "
        f"got {stalls} s and {fence_count} fences")


run_case(check_closes, timeout=240)
