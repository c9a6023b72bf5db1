#!/usr/bin/python3
"""A file hangs on a node that reads and resizes it while a peer resizes it too.

Trigger: one process each on nodes 0 and 1 changes a file, and another on node 1 reads it. With
--control, the reader is on node 2. An argument selects the changes:
  append    Both append with fopen mode "a+". The default.
  truncate  Both call truncate(2).
  local     All three processes are on node 1. One runs ": >log", and one appends with "a+".
"""

import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

import search_path  # noqa: F401

from data_support import IS_CONTROL, KIB, run_case

RUN_SECONDS, HANG_SECONDS = 10, 15


def append_record(path):
    with path.open("a+b", buffering=0) as file:
        file.write(b"y" * random.randrange(1, 9000))


def truncate_file(path):
    os.truncate(path, random.randrange(256 * KIB))


def empty_file(path):
    path.write_bytes(b"")
    time.sleep(0.01)


WORKLOADS = {
    "append": [append_record] * 2,
    "truncate": [truncate_file] * 2,
    "local": [empty_file, append_record],
}


def repeat_call(function, path, return_time):
    while True:
        function(path)
        return_time.value = time.monotonic()


def run_workload(cluster):
    name = next((argument for argument in sys.argv if argument in WORKLOADS), "append")
    node_indexes = (1 if name == "local" else 0, 1, 2 if IS_CONTROL else 1)
    paths = [cluster.mounts[index] / "log" for index in node_indexes]
    paths[0].write_bytes(b"x" * 100_000)
    start_time = time.monotonic()
    return_times = [multiprocessing.RawValue("d", start_time) for _ in paths]
    processes = [
        multiprocessing.Process(target=repeat_call, args=arguments)
        for arguments in zip([*WORKLOADS[name], Path.read_bytes], paths, return_times)
    ]
    for process in processes:
        process.start()
    while (oldest_time := min(item.value for item in return_times)) < start_time + RUN_SECONDS:
        time.sleep(0.2)
        assert all(process.is_alive() for process in processes)
        if time.monotonic() < oldest_time + HANG_SECONDS:
            continue
        return True, (
            f"expected every call to return, got a hang of over {HANG_SECONDS} s "
            f"that began after {oldest_time - start_time:.1f} s"
        )
    return False, "expected every call to return, got that"


run_case(run_workload, 3, timeout=60)
