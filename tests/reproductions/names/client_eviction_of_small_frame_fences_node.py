#!/usr/bin/python3
"""Busy CPUs evict no node, and no call fails on a node without a fault.

Trigger (no fault): node 1 has read 200 frames of just under 4 MiB. Node 0 moves them to another
directory and removes the old one. On node 1, a job with SCHED_IDLE on one busy core looks up the
old directory, which makes it evict the frames' inodes. Meanwhile `ls -l` lists the new directory.
The node has idle cores throughout. A third process holds a lock on an unrelated file, and writes to
it afterwards. With --control, the job has normal priority.
"""

import fcntl
import multiprocessing
import os
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from names_support import IS_CONTROL, get_outcome, run_case

FRAME_COUNT = 200
FRAME_SIZE = 4_000_000
BUSY_PROCESS_COUNT = 16
ROUND_COUNT = 6
BUSY_CORE = max(os.sched_getaffinity(0))


def occupy_core(start_event):
    os.sched_setaffinity(0, [BUSY_CORE])
    start_event.wait()
    while True:
        pass


def look_up_path(path, start_event):
    os.sched_setaffinity(0, [BUSY_CORE])
    if not IS_CONTROL:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    start_event.wait()
    path.exists()


def start_process(function, *arguments):
    process = multiprocessing.Process(target=function, args=arguments)
    process.start()
    return process


def wait_for_eviction(process):
    """Returns once `process` is evicting inodes or has ended."""
    deadline = time.monotonic() + 20
    path = Path(f"/proc/{process.pid}/schedstat")
    start_time = int(path.read_text().split()[0])
    while process.is_alive() and time.monotonic() < deadline:
        if int(path.read_text().split()[0]) > start_time + 2_000_000:
            return
        time.sleep(0.001)


def run_round(cluster, index):
    writer, reader = cluster.mounts[:2]
    old_name, new_name = f"shot{index}", f"approved{index}"
    names = [f"beauty.{number:04}.exr" for number in range(FRAME_COUNT)]
    for directory in (old_name, new_name):
        (writer / directory).mkdir()
    for name in names:
        with open(writer / old_name / name, "wb") as file:
            file.truncate(FRAME_SIZE)
    for name in names:
        (reader / old_name / name).read_bytes()
    for name in names:
        (writer / old_name / name).rename(writer / new_name / name)
    (writer / old_name).rmdir()
    start_event, busy_event = multiprocessing.Event(), multiprocessing.Event()
    busy_processes = [start_process(occupy_core, busy_event) for _ in range(BUSY_PROCESS_COUNT)]
    job = start_process(look_up_path, reader / old_name, start_event)
    time.sleep(1.2)
    start_event.set()
    wait_for_eviction(job)
    busy_event.set()
    time.sleep(0.5)
    lister = subprocess.Popen(["ls", "-l", reader / new_name], stdout=subprocess.DEVNULL)
    wait_path = Path(f"/proc/{(cluster.directory / 'node/1/pid').read_text().strip()}/wchan")
    samples = ""
    for _ in range(70):
        time.sleep(0.1)
        samples += "x" if "inode" in wait_path.read_text() else " "
    blocked_count = max(map(len, samples.split()), default=0)
    for process in busy_processes:
        process.kill()
    lister.wait(30)
    job.join(30)
    print(f"round {index}: the event loop waited for an inode for up to {blocked_count / 10} s")


def check_eviction(cluster):
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {BUSY_CORE})
    locked_file = os.open(cluster.mounts[1] / "frame.exr", os.O_CREAT | os.O_WRONLY)
    fcntl.flock(locked_file, fcntl.LOCK_EX)
    for index in range(ROUND_COUNT):
        run_round(cluster, index)
        outcome = get_outcome(os.write, locked_file, b"pixels")
        fence_count = (cluster.directory / "node/1/log").read_text().count("was fenced; rejoining")
        if (fence_count, outcome) != (0, "ok"):
            break
    return (fence_count, outcome) != (0, "ok"), (
        f"expected 0 fences and ok for the write, got {fence_count} and {outcome}")


run_case(check_eviction, timeout=240)
