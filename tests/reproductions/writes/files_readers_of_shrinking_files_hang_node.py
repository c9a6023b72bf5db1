#!/usr/bin/python3
"""Plain readers of several files that a peer shrinks hang, and then so do other files of the node.

Trigger: node 0 truncates each of 24 files in steps, and node 1 only reads them. With --control,
the truncations keep the size. With --one-file, only that file hangs.
"""

import multiprocessing
import os
import sys
import time

import search_path  # noqa: F401

from data_support import IS_CONTROL, KIB, run_case

RUN_SECONDS, HANG_SECONDS = 10, 15
STEP_BYTES = 0 if IS_CONTROL else 1000


def shrink_file(path):
    size = path.stat().st_size
    os.truncate(path, size - STEP_BYTES if size > STEP_BYTES else 256 * KIB)


def read_file(path):
    with path.open("rb", buffering=0) as file:
        for _ in range(10):
            os.pread(file.fileno(), 256 * KIB, 0)


def repeat_call(function, path, return_time):
    while True:
        function(path)
        return_time.value = time.monotonic()


def run_workload(cluster):
    tasks = []
    for name in map(str, range(1 if "--one-file" in sys.argv else 24)):
        (cluster.mounts[0] / name).write_bytes(b"x" * 256 * KIB)
        tasks += [(shrink_file, cluster.mounts[0] / name), (read_file, cluster.mounts[1] / name)]
    peer_other, local_other, _ = (mount / "other" for mount in cluster.mounts)
    peer_other.write_bytes(b"old")
    local_other.read_bytes()
    start_time = time.monotonic()
    return_times = [multiprocessing.RawValue("d", start_time) for _ in tasks]
    processes = [
        multiprocessing.Process(target=repeat_call, args=(*task, return_time))
        for task, return_time in zip(tasks, return_times)
    ]
    for process in processes:
        process.start()
    while (oldest_time := min(item.value for item in return_times)) < start_time + RUN_SECONDS:
        time.sleep(0.2)
        assert all(process.is_alive() for process in processes)
        if time.monotonic() < oldest_time + HANG_SECONDS:
            continue
        peer_other.write_bytes(b"new contents")
        reader = multiprocessing.Process(target=local_other.read_bytes)
        reader.start()
        reader.join(5)
        print("the read of an unrelated file hangs:", reader.is_alive())
        return True, (
            f"expected every call to return, got a hang of over {HANG_SECONDS} s "
            f"that began after {oldest_time - start_time:.1f} s"
        )
    return False, "expected every call to return, got that"


run_case(run_workload, 3, timeout=60)
