#!/usr/bin/python3
"""LCK-3: a flock is free when the last close of its descriptor returns.

A worker repeatedly opens a file, takes a flock with LOCK_NB, stores through a mapping, unmaps the
file and closes it. No other process opens that file, and there is no fault.
Trigger: the worker's parent holds a flock on a writable descriptor of another file, and runs
subprocesses. With --unlock it releases and retakes that flock instead. --control takes no flock
in the parent. Four independent parents run at once, because the race is rare.
"""

import sys

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

WORKER_SOURCE = """
import fcntl, mmap, os, time
deadline = time.monotonic() + 20
refusal_count = attempt_count = 0
while time.monotonic() < deadline:
    attempt_count += 1
    with open('data', 'r+b') as data:
        try:
            fcntl.flock(data, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            refusal_count += 1
            fcntl.flock(data, fcntl.LOCK_EX)
        with mmap.mmap(data.fileno(), 0) as mapping:
            mapping[0] = attempt_count % 256
            time.sleep(attempt_count % 100 / 30000)
print(refusal_count, attempt_count)
"""
PARENT_SOURCE = """
import subprocess, sys
worker = subprocess.Popen([sys.executable, '-c', worker_source], cwd=directory,
                          stdout=subprocess.PIPE)
lock = open(directory / 'lock', 'w')
if not is_control:
    fcntl.flock(lock, fcntl.LOCK_EX)
while worker.poll() is None:
    if uses_unlock:
        fcntl.flock(lock, fcntl.LOCK_UN)
        fcntl.flock(lock, fcntl.LOCK_EX)
    else:
        subprocess.run('true')
"""


def check_lock_refusals(cluster):
    parents = []
    for index in range(4):
        directory = cluster.mounts[0] / str(index)
        directory.mkdir()
        (directory / "data").write_bytes(bytes(4096))
        parents.append(
            Program(
                directory=directory,
                worker_source=WORKER_SOURCE,
                is_control=IS_CONTROL,
                uses_unlock="--unlock" in sys.argv,
            )
        )
        parents[-1].send_source(PARENT_SOURCE)
    assert not any(parent.read_result().error for parent in parents)
    counts = [map(int, parent.run_source("worker.stdout.read()").split()) for parent in parents]
    refusal_count, attempt_count = map(sum, zip(*counts))
    return Verdict(refusal_count == 0, f"no EAGAIN in {attempt_count} flock calls", refusal_count)


run_case(check_lock_refusals)
