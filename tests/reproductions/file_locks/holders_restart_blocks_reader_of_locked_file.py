#!/usr/bin/python3
"""Promise (docs/posix.md, "Former holders"): after a node's restart, changes work for a process
that has not taken, opened, inherited or received the descriptor of an exclusive lock.

Trigger (one crash): a scheduler's agent has a job's log open for reading. The job has a flock on
that log through its own descriptor when the node crashes, and then exits. After the restart, the
agent starts a new job. With --control, the first job takes no lock.
"""

import os
import signal
import subprocess
import sys
import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_program

NODE_INDEX = 2
JOB_SOURCE = f"""
import fcntl, sys
log = open(sys.argv[1], "a")
if {not IS_CONTROL}:
    fcntl.flock(log, fcntl.LOCK_EX)
print(flush=True)
sys.stdin.read()
"""


def check_next_jobs(cluster):
    mount = cluster.mounts[NODE_INDEX]
    (mount / "job.log").touch()
    job = subprocess.Popen([sys.executable, "-c", JOB_SOURCE, mount / "job.log"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert job.stdout.readline(), "the job ended before it was ready"
    os.open(mount / "job.log", os.O_RDONLY)
    cluster.signal_node(NODE_INDEX, signal.SIGKILL)
    job.communicate(timeout=30)
    time.sleep(1)
    cluster.start_node(NODE_INDEX)
    results = []
    for index in range(5):
        results.append(run_program("sh", "-c", 'echo frame > "$0"', mount / f"frame.{index}"))
        time.sleep(2)
    failure_count = sum(result.returncode != 0 for result in results)
    print(results[-1].stderr, end="")
    return failure_count > 0, (
        f"expected 0 of 5 new jobs to fail within 10 s after the restart, got {failure_count}")


run_case(check_next_jobs)
