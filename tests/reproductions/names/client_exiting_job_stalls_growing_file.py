#!/usr/bin/python3
"""A starved thread that the node waits for inherits real-time priority after 50 ms, so a
low-priority job does not stall the users of a file.

Trigger (no fault): a SCHED_IDLE job that never uses the mount exits on a busy core, and frees
its 1 GiB of memory. Meanwhile a peer appends to a quiet file that a process with an idle core has
open, and that process reads the new line. With --control, the job keeps computing instead.
"""

import mmap
import multiprocessing
import os
import sys
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

BUSY_PROCESS_COUNT = 16
BUSY_CORE = max(os.sched_getaffinity(0))
MAX_READ_SECONDS = 2
LINE = b"frame done\n"

# In a PID namespace, the nodes wait for no thread of another test.
if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc",
                          "sh", "-c", '"$@"; exit', "sh", sys.executable, *sys.argv,
                          "--in-namespace"])


def occupy_core(start_event):
    os.sched_setaffinity(0, [BUSY_CORE])
    start_event.wait()
    while True:
        pass


def run_job(start_event):
    memory = mmap.mmap(-1, 1 << 30, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    memory.madvise(mmap.MADV_NOHUGEPAGE)
    memory[::4096] = b"x" * (len(memory) // 4096)
    os.sched_setaffinity(0, [BUSY_CORE])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    start_event.set()
    while IS_CONTROL:
        pass
    os._exit(0)


def start_process(function, *arguments):
    process = multiprocessing.Process(target=function, args=arguments)
    process.start()
    return process


def check_read(cluster):
    writer, reader = cluster.mounts[:2]
    (writer / "render.log").write_bytes(LINE)
    job_event, busy_event = multiprocessing.Event(), multiprocessing.Event()
    busy_processes = [start_process(occupy_core, busy_event) for _ in range(BUSY_PROCESS_COUNT)]
    start_process(run_job, job_event)
    job_event.wait()
    time.sleep(0.003)
    busy_event.set()
    time.sleep(1.2)
    descriptor = os.open(reader / "render.log", os.O_RDONLY)
    assert os.read(descriptor, 100) == LINE
    start_time = time.monotonic()
    with open(writer / "render.log", "ab") as file:
        file.write(LINE)
    assert os.read(descriptor, 100) == LINE
    duration = time.monotonic() - start_time
    for process in busy_processes:
        process.kill()
    return duration > MAX_READ_SECONDS, (
        f"expected the new line within {MAX_READ_SECONDS} s, got it after {duration:.2f} s")


run_case(check_read)
