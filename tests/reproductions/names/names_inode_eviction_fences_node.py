#!/usr/bin/python3
"""Busy CPUs evict no node, and no call fails on a node without a fault.

Trigger (no fault): node 1 has read a file of 1 GiB, which node 0 then renames. On node 1, a
process with nice 19 on one busy core looks up the old name, which makes it free the file's
pages. Another process looks up the new name. The node's own process has idle cores throughout. A
third process holds a lock on an unrelated file, and writes to it afterwards. With --control,
node 1 has read only 1 MiB of the file.
"""

import fcntl
import multiprocessing
import os
import time
from pathlib import Path

import search_path  # noqa: F401
from names_support import IS_CONTROL, get_outcome, run_case

FILE_SIZE_MIB = 1024
BUSY_CORE = max(os.sched_getaffinity(0))


def occupy_core():
    os.sched_setaffinity(0, [BUSY_CORE])
    while True:
        pass


def look_up_at_low_priority(path):
    os.sched_setaffinity(0, [BUSY_CORE])
    os.nice(19)
    path.exists()


def start_process(function, *arguments):
    process = multiprocessing.Process(target=function, args=arguments)
    process.start()
    return process


def check_eviction(cluster):
    writer, reader = cluster.mounts[:2]
    with open(writer / "cache.abc", "wb") as file:
        file.truncate(FILE_SIZE_MIB << 20)
    with open(reader / "cache.abc", "rb", buffering=0) as file:
        for _ in range(1 if IS_CONTROL else FILE_SIZE_MIB):
            file.read(1 << 20)
    (writer / "cache.abc").rename(writer / "cache.v1.abc")
    locked_file = os.open(reader / "frame.exr", os.O_CREAT | os.O_WRONLY)
    fcntl.flock(locked_file, fcntl.LOCK_EX)
    busy_process = start_process(occupy_core)
    slow_process = start_process(look_up_at_low_priority, reader / "cache.abc")
    time.sleep(1)
    start_process(os.stat, reader / "cache.v1.abc")
    time.sleep(3)
    node_pid = (cluster.directory / "node/1/pid").read_text().strip()
    print("node 1 waits in", Path(f"/proc/{node_pid}/wchan").read_text())
    slow_process.join(8)
    busy_process.kill()
    outcome = get_outcome(os.write, locked_file, b"pixels")
    fence_count = (cluster.directory / "node/1/log").read_text().count("was fenced; rejoining")
    return (fence_count, outcome) != (0, "ok"), (
        f"expected 0 fences and ok for the write, got {fence_count} and {outcome}"
    )


run_case(check_eviction)
