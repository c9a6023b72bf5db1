#!/usr/bin/python3
"""An exclusive fcntl lock has one holder, also after an earlier job was killed.

Trigger (no fence): node 1 is paused for 1.5 s. A job on node 0 is killed while its lock call
waits, and is run again at once. All jobs use one CPU, so that the kernel reuses the address of
the descriptor table, which is the FUSE lock owner; --any-cpu leaves that to chance. With
--control, the rerun starts after the pause.
"""

import fcntl
import os
import signal
import subprocess
import sys
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case

ROUND_COUNT, PAUSE_SECONDS = 8, 1.5
JOB_SOURCE = """
import fcntl, os, sys
fcntl.lockf(int(sys.argv[1]), fcntl.LOCK_EX)
os.write(1, b"locked\\n")
os.read(0, 1)
"""


def start_job(descriptor):
    return subprocess.Popen(
        [sys.executable, "-S", "-c", JOB_SOURCE, str(descriptor)],
        pass_fds=[descriptor],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )


def try_lock(path):
    with open(path, "r+") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def check_lock_holders(cluster):
    if "--any-cpu" not in sys.argv:
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    violation_count = 0
    for index in range(ROUND_COUNT):
        paths = [mount / f"{index}.lock" for mount in cluster.mounts]
        paths[1].touch()
        descriptor = os.open(paths[0], os.O_RDWR)
        cluster.signal_node(1, signal.SIGSTOP)
        resume_time = time.monotonic() + PAUSE_SECONDS
        job = start_job(descriptor)
        time.sleep(0.3)
        job.kill()
        job.wait()
        rerun = None if IS_CONTROL else start_job(descriptor)
        time.sleep(max(0, resume_time - time.monotonic()))
        cluster.signal_node(1, signal.SIGCONT)
        time.sleep(0.5)
        rerun = rerun or start_job(descriptor)
        assert rerun.stdout.readline() == b"locked\n"
        time.sleep(0.5)
        violation_count += try_lock(paths[2])
        assert rerun.poll() is None
        rerun.communicate()
        os.close(descriptor)
    print(
        "log lines about a fence:", sum(cluster.read_log(index).count("fenc") for index in range(3))
    )
    return (
        violation_count > 0,
        f"expected one holder in each of {ROUND_COUNT} rounds, got two in {violation_count}",
    )


run_case(check_lock_holders, 3)
