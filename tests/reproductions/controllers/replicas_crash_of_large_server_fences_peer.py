#!/usr/bin/python3
"""When one machine fails, the other machines see no error and stall for under 6 s.

Trigger: one of three storage nodes with 250 disks each is killed, in an almost empty cluster. Each
substitute reports its copy of the recent writes in a request of its own, with the status of all
disks. A surviving node then loses its lease, repeatedly. --control gives each node 12 disks.
DISK_COUNT in the environment overrides the 250.
"""

import contextlib
import os
import re
import threading
import time

import search_path  # noqa: F401
from storage_support import print_step, run_scenario

KILLED_NODE, CLIENT_NODE = 2, 3
OBSERVATION_SECONDS = 30
MAX_STALL_SECONDS = 6


def publish_files(mount, completion_times):
    with contextlib.suppress(OSError):
        while True:
            (mount / f"frame{len(completion_times)}").write_bytes(b"frame")
            completion_times.append(time.monotonic())
            time.sleep(0.1)


def list_fenced_nodes(cluster):
    logs = "".join(cluster.read_log(node) for node in range(CLIENT_NODE))
    return re.findall(r'fencing incarnation \d+ of node "(\w+)"', logs)


def kill_storage_node(environment):
    disk_count = 12 if environment.is_control else int(os.environ.get("DISK_COUNT", 250))
    settings = {f"{CLIENT_NODE}:has_disk": False, "stop_timeout_seconds": 3}
    for node in range(CLIENT_NODE):
        settings[f"{node}:additional_disk_paths"] = [
            f"{environment.directory}/disk{node}-{index}" for index in range(1, disk_count)
        ]
    cluster = environment.start_cluster(4, "1G", settings)
    times = []
    arguments = (cluster.mounts[CLIENT_NODE], times)
    threading.Thread(target=publish_files, args=arguments, daemon=True).start()
    time.sleep(8)
    print_step(f"health={cluster.get_status()['health']} file_count={len(times)}")
    if list_fenced_nodes(cluster):
        raise RuntimeError("a node was fenced before the fault")

    first_index = len(times) - 1
    cluster.kill_nodes(KILLED_NODE)
    time.sleep(OBSERVATION_SECONDS)
    observed_times = [*times[first_index:], time.monotonic()]
    stall = max(end - start for start, end in zip(observed_times, observed_times[1:]))
    survivors = [name for name in list_fenced_nodes(cluster) if name != f"node{KILLED_NODE}"]
    return (
        not survivors and stall < MAX_STALL_SECONDS,
        f"no fence of a surviving node, and stalls under {MAX_STALL_SECONDS} s",
        f"the fences {survivors}, and a stall of {stall:.1f} s in {OBSERVATION_SECONDS} s",
    )


run_scenario(kill_storage_node, timeout=120)
