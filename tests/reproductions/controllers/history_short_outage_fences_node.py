#!/usr/bin/python3
"""A network outage of 1.9 s fences a working node, which ends its file locks.

Trigger: the switch drops all frames of node 3 for OUTAGE_SECONDS, while a process on that node
holds a flock. The result depends on the phase of the heartbeats, so it is repeated. With
--control, each outage lasts 1 s.
"""

import fcntl
import os
import random
import time

import search_path  # noqa: F401

from history_support import block_ports, get_incarnations, run_case, wait_until_healthy

NODE = 3
OUTAGE_SECONDS = 1.9
ROUND_COUNT = 20


def interrupt_network(cluster, is_control):
    fence_count = outage_count = 0
    for _ in range(ROUND_COUNT):
        descriptor = os.open(cluster.mounts[NODE] / "job.lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        incarnation = get_incarnations(cluster)[NODE]
        time.sleep(random.uniform(1, 1.5))
        duration = block_ports(cluster, [NODE], 1 if is_control else OUTAGE_SECONDS)
        time.sleep(2.5)
        wait_until_healthy(cluster)
        try:
            os.close(descriptor)
        except OSError as error:
            print(f"close of the locked file failed after an outage of {duration:.2f} s: {error}")
        if duration < 2:
            outage_count += 1
            fence_count += get_incarnations(cluster)[NODE] != incarnation
        if fence_count == 2:
            break
    assert fence_count or outage_count >= ROUND_COUNT // 2, f"only {outage_count=} were under 2 s"
    return fence_count, f"expected no fence in {outage_count} outages under 2 s, got {fence_count}"


run_case(interrupt_network, node_count=4, uses_namespaces=True, timeout=200)
