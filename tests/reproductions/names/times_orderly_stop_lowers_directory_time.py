#!/usr/bin/python3
"""VIS-6: the times of a directory that several nodes change never decrease.

Two nodes each add a name to a directory of over 64 entries. The second lists it, adds another name,
and calls stat. Trigger: that node is stopped in order. A stat on a peer then returns an earlier
time. --control leaves the node running.
"""

import os
import time

import search_path  # noqa: F401
from history_support import run_case, wait_until_healthy


def compare_times_across_stop(cluster, is_control):
    wait_until_healthy(cluster)
    first, second = (cluster.mounts[index] / "shot" for index in (0, 3))
    first.mkdir()
    for number in range(70):
        (first / f"layer{number}").mkdir()
    (second / "a").mkdir()
    (first / "b").mkdir()
    time.sleep(0.2)
    os.listdir(second)
    (second / "c").mkdir()
    time.sleep(0.05)
    earlier_time = second.stat().st_mtime_ns
    if not is_control:
        cluster.stop_node(3)
    time.sleep(1.5)
    difference = ((cluster.mounts[1] / "shot").stat().st_mtime_ns - earlier_time) // 10**6
    return difference < 0, f"expected no decrease of st_mtime, got a change by {difference} ms"


run_case(compare_times_across_stop, node_count=4)
