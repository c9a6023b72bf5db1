#!/usr/bin/python3
"""VIS-6: the times of a directory that several nodes change never decrease.

Trigger: plain use, one call at a time. Two nodes each add a name to a directory of over 64 entries.
Node 1 lists it, and its stat returns the current time. After 0.15 s, a stat on node 0 returns an
earlier time. --control uses a directory of 10 entries, which is not striped.
"""

import os
import time

import search_path  # noqa: F401
from storage_support import run_scenario

ROUND_COUNT = 8
CALL_INTERVAL = 0.025


def compare_directory_times(environment):
    cluster = environment.start_cluster(3)
    decreases = []
    for index in range(ROUND_COUNT):
        first, second = (mount / f"shot{index}" for mount in cluster.mounts[:2])
        first.mkdir()
        for number in range(10 if environment.is_control else 70):
            (first / f"layer{number}").mkdir()
        for call in [(second / "a").mkdir, (first / "b").mkdir, lambda: os.listdir(second)]:
            call()
            time.sleep(CALL_INTERVAL)
        earlier_time = second.stat().st_mtime_ns
        time.sleep(0.15 + CALL_INTERVAL)
        later_time = first.stat().st_mtime_ns
        if later_time < earlier_time:
            decreases.append((earlier_time - later_time) // 10**6)
    return (
        not decreases,
        "no st_mtime below that of an earlier stat",
        f"a decrease in {len(decreases)} of {ROUND_COUNT} rounds, by {decreases} ms",
    )


run_scenario(compare_directory_times, timeout=60)
