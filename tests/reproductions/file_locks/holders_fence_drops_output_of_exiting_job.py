#!/usr/bin/python3
"""Promise: a fence keeps the unflushed writes of a process that holds no file lock, if no peer has
changed the file.

Trigger: a job writes its output and exits with status 0 without calling close(2), as each program
with a redirected stdout does, while its node is paused for 5 s. An unrelated process on that node
holds a flock on another file. With --control, no process holds a lock.
"""

import signal
import subprocess
import sys
import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_program

from local_cluster import WUTONG

NODE_INDEX = 2
PAUSE_SECONDS = 5
OUTPUT_SIZE = 100_000
JOB_SOURCE = f"""
import os, sys
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"x" * {OUTPUT_SIZE})
print(flush=True)
sys.stdin.read()
"""


def start_process(*command):
    """Returns once the process has printed a line. It ends when its stdin is closed."""
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline(), f"{command[0]} ended before it was ready"
    return process


def check_output_of_job(cluster):
    mount = cluster.mounts[NODE_INDEX]
    holders = [] if IS_CONTROL else [
        start_process("flock", mount / "unrelated.lock", "-c", "echo; cat")]
    job = start_process(sys.executable, "-c", JOB_SOURCE, mount / "frame.ppm")
    cluster.signal_node(NODE_INDEX, signal.SIGSTOP)
    job.stdin.close()
    time.sleep(PAUSE_SECONDS)
    cluster.signal_node(NODE_INDEX, signal.SIGCONT)
    exit_status = job.wait(60)
    for holder in holders:
        holder.communicate(timeout=30)
    path = cluster.mounts[0] / "frame.ppm"
    actual = f"{len(path.read_bytes())} bytes" if path.exists() else "no file"
    time.sleep(1)
    print("wutong interrupted:", run_program(WUTONG, "interrupted", cluster.mounts[0]).stdout)
    expected = f"{OUTPUT_SIZE} bytes"
    return actual != expected, f"expected {expected} after {exit_status=}, got {actual}"


run_case(check_output_of_job)
