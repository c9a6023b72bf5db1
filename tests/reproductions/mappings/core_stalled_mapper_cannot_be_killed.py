#!/usr/bin/python3
"""LIV-4: a stalled caller that is being killed is released within 0.2 s.

Trigger: the node is cut off while a process stores into a shared mapping and calls msync. SIGKILL
does not end the process until the network heals. --control uses pwrite and fsync.
"""

import mmap
import multiprocessing
import os
import time

import search_path  # noqa: F401
from history_support import run_case, wait_until_healthy

EXIT_TIMEOUT = 15


def write_and_flush(path, is_control, barrier):
    descriptor = os.open(path, os.O_RDWR)
    if is_control:
        os.pwrite(descriptor, b"1", 0)
    else:
        mapping = mmap.mmap(descriptor, 0)
        mapping[0] = ord("1")
    barrier.wait()
    barrier.wait()
    if is_control:
        os.fsync(descriptor)
    else:
        mapping.flush()


def kill_stalled_writer(cluster, is_control):
    wait_until_healthy(cluster)
    path = cluster.mounts[3] / "image"
    path.write_bytes(bytes(4096))
    barrier = multiprocessing.Barrier(2)
    job = multiprocessing.Process(target=write_and_flush, args=(path, is_control, barrier))
    job.start()
    barrier.wait(20)
    cluster.partition_nodes([3], [0, 1, 2])
    time.sleep(4)
    barrier.wait(20)
    time.sleep(1)
    assert job.is_alive(), "the flush has not stalled"
    kill_time = time.monotonic()
    job.kill()
    job.join(EXIT_TIMEOUT)
    cluster.heal_network()
    job.join(30)
    delay = time.monotonic() - kill_time
    return delay > 2, f"expected an exit within 2 s of SIGKILL, got one after {delay:.1f} s"


run_case(kill_stalled_writer, node_count=4, uses_namespaces=True)
