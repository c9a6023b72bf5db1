#!/usr/bin/python3
"""flock(LOCK_EX) returns 0 on a rejoined node while another node has held that lock for seconds.

Trigger: node 2 is cut off while its processes lock and unlock files that node 1 has written
last. After the fence, node 0 takes all locks and keeps them. Then the network is repaired. With
--control, the partition is omitted.
"""

import contextlib
import fcntl
import multiprocessing
import os
import time

import search_path  # noqa: F401

from history_support import run_case, wait_until_fenced, wait_until_healthy

FILE_COUNT = 16
MAX_ROUND_COUNT = 4


def lock_repeatedly(path, grant_time):
    with contextlib.suppress(OSError), open(path) as file:
        while True:
            fcntl.flock(file, fcntl.LOCK_EX)
            grant_time.value = time.monotonic()
            fcntl.flock(file, fcntl.LOCK_UN)


def write_repeatedly(path):
    with open(path, "r+b", buffering=0) as file:
        while True:
            os.pwrite(file.fileno(), b"%8d\n" % os.getpid(), 0)
            time.sleep(0.001)


def count_second_holders(cluster, names, is_control):
    for name in names:
        (cluster.mounts[0] / name).touch()
    grant_times = {name: multiprocessing.RawValue("d") for name in names}
    with contextlib.ExitStack() as stack:
        for name, grant_time in grant_times.items():
            for target, *arguments in [
                (write_repeatedly, cluster.mounts[1] / name),
                (lock_repeatedly, cluster.mounts[2] / name, grant_time),
            ]:
                process = multiprocessing.Process(target=target, args=arguments)
                process.start()
                stack.callback(process.kill)
        time.sleep(1)
        if not is_control:
            cluster.drop_packets([0, 1], [2])
            cluster.drop_packets([2], [0, 1])
            wait_until_fenced(cluster, 2, observer_index=0)
        for name in names:
            fcntl.flock(stack.enter_context(open(cluster.mounts[0] / name)), fcntl.LOCK_EX)
        time.sleep(2)
        repair_time = time.monotonic()
        cluster.heal_network()
        wait_until_healthy(cluster)
        time.sleep(1)
        return sum(grant_time.value > repair_time for grant_time in grant_times.values())


def lock_during_partition(cluster, is_control):
    for round_index in range(MAX_ROUND_COUNT):
        names = [f"shot{round_index}.{index}.lock" for index in range(FILE_COUNT)]
        if holder_count := count_second_holders(cluster, names, is_control):
            break
    return holder_count, (
        f"expected no flock call to succeed while node 0 holds all {FILE_COUNT} "
        f"locks, got {holder_count} successful calls in round {round_index + 1}"
    )


run_case(lock_during_partition, uses_namespaces=True)
