#!/usr/bin/python3
"""A rolled-back controller serves no old file, even if most nodes confirm its epoch.

Trigger: the controllers 1 and 2 are cut off from the other three nodes, and rewrite and close a
file. Both crash. Node 1 is restored from a copy made before the cut, and the network heals. The
other nodes first keep running, and then crash and restart.
Control: node 1 keeps its data.
"""

import os
import shutil
import signal
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, crash_nodes, list_descendants, run_case

from namespace_cluster import NamespaceCluster

# Exceeds the fence of many nodes, and then a merge's wait for an absent replica.
MERGE_SECONDS = 50


def back_up_running_node(cluster, index):
    pids = [cluster.get_pid(index), *list_descendants(cluster.get_pid(index))]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.back_up_node(index)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def check_contents(cluster):
    (cluster.mounts[0] / "frame").write_bytes(b"old")
    back_up_running_node(cluster, 1)
    cluster.partition_nodes([0, 3, 4], [1, 2])
    Program(path=cluster.mounts[2] / "frame").run_source("path.write_bytes(b'new')")
    crash_nodes(cluster, 1, 2)
    time.sleep(3)
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(1))
        cluster.restore_node(1)
    cluster.heal_network()
    cluster.start_node(1)
    result = Program(path=cluster.mounts[0] / "frame").try_source("path.read_bytes()", 20)
    if IS_CONTROL or not result.error:
        return Verdict(result.value != b"old", "b'new' or a stall", result.error or result.value)

    crash_nodes(cluster, 0, 3, 4)
    for index in (0, 3, 4):
        cluster.start_node(index)
    time.sleep(MERGE_SECONDS)
    # Each group has a replica on node 1 or 2.
    status = cluster.get_status()
    available_count = status["group_count"] - len(status["unavailable_groups"])
    return Verdict(available_count == 0, "no available group after the restart",
                   f"{available_count} of {status['group_count']}")


run_case(check_contents, 5, "128M", {"3:has_disk": False, "4:has_disk": False},
         cluster_class=NamespaceCluster)
