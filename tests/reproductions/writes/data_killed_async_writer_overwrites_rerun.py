#!/usr/bin/python3
"""The stalled Linux AIO write of a killed process takes effect after a fence, over the closed
output of its rerun.

Trigger: node 3 is paused, a write there stalls, and its process is killed. A peer rewrites and
closes the file, and node 3 resumes. With --control, the write is pwrite(2).
"""

import multiprocessing
import os
import signal
import time

import search_path  # noqa: F401
import asynchronous_io as aio
from data_support import IS_CONTROL, run_case, run_query

FILE_SIZE = 65536


def run_first_job(path, opened_event, paused_event):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"0" * FILE_SIZE)
    os.fsync(descriptor)
    opened_event.set()
    paused_event.wait()
    if IS_CONTROL:
        os.pwrite(descriptor, b"1" * FILE_SIZE, 0)
    else:
        aio.run_aio_request(aio.IOCB_CMD_PWRITE, descriptor, b"1" * FILE_SIZE)


def check_rerun(cluster):
    opened_event, paused_event = multiprocessing.Event(), multiprocessing.Event()
    job = multiprocessing.Process(
        target=run_first_job, args=(cluster.mounts[3] / "frame", opened_event, paused_event)
    )
    job.start()
    assert opened_event.wait(30)
    cluster.signal_node(3, signal.SIGSTOP)
    time.sleep(0.2)
    paused_event.set()
    time.sleep(5)
    job.kill()
    time.sleep(1)
    (cluster.mounts[0] / "frame").write_bytes(b"2" * FILE_SIZE)
    cluster.signal_node(3, signal.SIGCONT)
    job.join()
    os.listdir(cluster.mounts[3])
    time.sleep(3)
    print(
        "aborted requests:",
        run_query("stats", cluster.mounts[3]).get("fuse_aborted_requests_total"),
    )
    rerun_count = (cluster.mounts[1] / "frame").read_bytes().count(b"2")
    return (
        rerun_count != FILE_SIZE,
        f"expected the rerun's {FILE_SIZE} closed bytes, got {rerun_count}",
    )


run_case(check_rerun, 4)
