#!/usr/bin/python3
"""A node starts without a disk that is still locked, and attaches it once the lock is released.

Trigger: this script holds the exclusive lock on a stopped node's disk, as a request of the node's
previous program does while the disk is slow. --control takes no lock.
"""

import fcntl

import search_path  # noqa: F401
from storage_support import MIB, list_read_failures, poll_until, run_scenario, write_files

NODE_INDEX = 3


def is_ready(cluster):
    try:
        return cluster.is_node_ready(NODE_INDEX)
    except (OSError, ValueError):  # The admin socket does not answer yet.
        return False


def run_start(environment):
    cluster = environment.start_cluster(4)
    sizes = write_files(cluster.mounts[0], "frame", 8, MIB)
    cluster.stop_node(NODE_INDEX)
    with cluster.get_disk_path(NODE_INDEX).open("rb") as disk:
        if not environment.is_control:
            fcntl.flock(disk, fcntl.LOCK_EX)
        cluster.launch_nodes(NODE_INDEX)
        if not poll_until(lambda: is_ready(cluster), 60):
            return False, "a ready node", cluster.read_log(NODE_INDEX).splitlines()[-1]
        assert not list_read_failures(cluster.mounts[NODE_INDEX], sizes)

    def get_disk_states():
        return [disk["state"] for disk in cluster.get_node(NODE_INDEX)["disks"]]

    is_up = poll_until(lambda: get_disk_states() == ["up"], 60)
    return is_up, "a disk that is up", get_disk_states()


run_scenario(run_start)
