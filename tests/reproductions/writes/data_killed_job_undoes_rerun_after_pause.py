#!/usr/bin/python3
"""A node that resumes after a fence repeats the calls of killed processes, over the closed output
of their rerun.

Trigger: jobs publish by rename or call ftruncate, and their node is paused. The jobs are killed,
and a peer writes the same names. The node resumes. With --rename, all jobs publish by rename.
With --control, the jobs are killed before the pause.
"""

import multiprocessing
import os
import signal
import time
import sys

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case

JOB_COUNT = 24
# Each node is paused once, because probation delays the rejoin after a second fence.
NODE_COUNT = 11
PAUSED_INDEXES = range(3, NODE_COUNT)
RERUN_CONTENTS = b"rerun" * 1000


def publish_file(path, contents):
    temporary_path = path.with_name(f"{path.name}.{os.getpid()}")
    temporary_path.write_bytes(contents)
    temporary_path.rename(path)


def run_job(path, calls_ftruncate):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    while True:
        if calls_ftruncate:
            os.ftruncate(descriptor, 0)
        else:
            publish_file(path, b"killed job")


def count_undone_files(cluster, index):
    names = [f"shot{index}.{job_index}/frame" for job_index in range(JOB_COUNT)]
    jobs = [
        multiprocessing.Process(
            target=run_job,
            args=(cluster.mounts[index] / name, job_index % 2 == 1 and "--rename" not in sys.argv),
        )
        for job_index, name in enumerate(names)
    ]
    for name, job in zip(names, jobs):
        (cluster.mounts[index] / name).parent.mkdir()
        job.start()
    time.sleep(1)
    if IS_CONTROL:
        for job in jobs:
            job.kill()
            job.join()
    cluster.signal_node(index, signal.SIGSTOP)
    time.sleep(4)
    for job in jobs:
        job.kill()
    time.sleep(1)
    for name in names:
        (cluster.mounts[0] / name).write_bytes(RERUN_CONTENTS)
    cluster.signal_node(index, signal.SIGCONT)
    for job in jobs:
        job.join()
    os.listdir(cluster.mounts[index])
    time.sleep(2)
    return sum((cluster.mounts[1] / name).read_bytes() != RERUN_CONTENTS for name in names)


def check_reruns(cluster):
    undone_counts = []
    for index in PAUSED_INDEXES:
        undone_counts.append(count_undone_files(cluster, index))
        if undone_counts[-1] > 0:
            break
    return any(undone_counts), (
        f"expected none of the rerun's {JOB_COUNT} closed files to change in any pause, got "
        f"{undone_counts}"
    )


run_case(check_reruns, NODE_COUNT, settings={"memory_budget": "128M"}, timeout=170)
