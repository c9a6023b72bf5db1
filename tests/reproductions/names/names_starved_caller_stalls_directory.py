#!/usr/bin/python3
"""A low-priority job that gets no CPU stalls no other user of a directory.

Trigger (no fault): on node 1, a SCHED_IDLE job on one busy core looks up absent names, so it
usually has a reply that it has not applied. Node 0 creates a file in that directory. A process with
an idle core then removes a subdirectory on node 1. With --control, the job has normal priority.
"""

import itertools
import multiprocessing
import os
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

BUSY_PROCESS_COUNT = 16
BUSY_CORE = max(os.sched_getaffinity(0))
MAX_CALL_SECONDS = 2
ROUND_COUNT = 3


def occupy_core():
    os.sched_setaffinity(0, [BUSY_CORE])
    while True:
        pass


def look_up_absent_names(directory):
    os.sched_setaffinity(0, [BUSY_CORE])
    if not IS_CONTROL:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    for index in itertools.count():
        os.access(f"{directory}/absent{index}", os.F_OK)


def start_process(function, *arguments):
    process = multiprocessing.Process(target=function, args=arguments)
    process.start()
    return process


def measure_removal(cluster, name):
    writer, reader = (mount / name for mount in cluster.mounts[:2])
    (writer / "old").mkdir(parents=True)
    processes = [start_process(look_up_absent_names, reader)]
    time.sleep(0.3)
    processes += [start_process(occupy_core) for _ in range(BUSY_PROCESS_COUNT)]
    time.sleep(1)
    (writer / "frame").touch()
    start_time = time.monotonic()
    (reader / "old").rmdir()
    duration = time.monotonic() - start_time
    for process in processes:
        process.kill()
    for process in processes:
        process.join()
    return round(duration, 2)


def check_removals(cluster):
    durations = [measure_removal(cluster, f"shot{index}") for index in range(ROUND_COUNT)]
    return max(durations) > MAX_CALL_SECONDS, (
        f"expected each rmdir within {MAX_CALL_SECONDS} s, got {durations}")


run_case(check_removals)
