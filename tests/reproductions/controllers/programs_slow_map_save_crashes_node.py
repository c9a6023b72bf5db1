#!/usr/bin/python3
"""A node keeps running when a flush of its data disk takes 150 ms.

Trigger: the cluster has fewer than three controllers, and the map changes, here because a diskless
client stops, while the data disk of a node that is no controller is slow. With --control, that disk
has no delay. With --three-controllers, the cluster has three controllers.
"""

import sys
import time

import search_path  # noqa: F401
from storage_support import MIB, run_scenario, wait_until

SLOW_NODE, CLIENT_NODE = 3, 4
FLUSH_MICROSECONDS = 150_000
ONE_CONTROLLER = {
    "is_controller": False,
    "0:is_controller": True,
    "0:address": "127.61.7.2:27400",
    "controllers": ["127.61.7.2:27400"],
}


def change_map(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    settings = {} if "--three-controllers" in sys.argv else ONE_CONTROLLER
    settings |= {f"{SLOW_NODE}:disk_path": disk.path, f"{CLIENT_NODE}:has_disk": False}
    cluster = environment.start_cluster(5, "256M", settings)
    wait_until(cluster.is_settled)
    if not environment.is_control:
        disk.send_command("delay", 0, 0, FLUSH_MICROSECONDS)
    cluster.stop_node(CLIENT_NODE)
    time.sleep(5)
    exited_nodes = [index for index in range(CLIENT_NODE) if not cluster.is_node_running(index)]
    return not exited_nodes, "exited_nodes=[]", f"{exited_nodes=}"


run_scenario(change_map)
