#!/usr/bin/python3
"""A restart restores the mount, and a call needs only the replicas of the blocks that it uses.

Trigger: node 2 has a nested mount on a directory whose two replicas are down, and restarts. It
joins, but its whole mount keeps failing with ENOTCONN. Control: no nested mount.
"""

import os
import subprocess
import time

import search_path  # noqa: F401
from known_support import (IS_CONTROL, Program, Verdict, get_path_info, list_replica_indexes,
                           run_case, wait_for_fence, wait_until)
from names_support import get_outcome

STOPPED_INDEXES = {3, 4}


def get_replicas(path):
    return set(list_replica_indexes(get_path_info(path)["inode_group"]))


def create_directory(mount, is_suitable):
    while True:
        (path := mount / str(len(os.listdir(mount)))).mkdir()
        if is_suitable(get_replicas(path)):
            return path
        path.rmdir()


def check_mount(cluster):
    mount = cluster.mounts[2]
    assert get_replicas(mount) != STOPPED_INDEXES
    scratch = mount / create_directory(cluster.mounts[3], STOPPED_INDEXES.__eq__).name
    available = create_directory(mount, STOPPED_INDEXES.isdisjoint)
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", scratch], check=True, timeout=30)
    cluster.stop_node(3)
    time.sleep(3)  # The logs move to groups with two replicas.
    cluster.kill_nodes(4)
    wait_for_fence(cluster, 4)
    time.sleep(3)
    cluster.kill_nodes(2)
    wait_for_fence(cluster, 2)
    cluster.launch_nodes(2)
    wait_until(lambda: cluster.get_node_statuses()[2]["state"] == "up")
    deadline = time.monotonic() + 15
    while get_outcome(os.statvfs, mount) != "ok" and time.monotonic() < deadline:
        time.sleep(0.2)
    Program(path=cluster.mounts[0] / available.name).run_source("os.listdir(path)", 15)
    result = Program(path=available).try_source("os.listdir(path)", 15)
    return Verdict(not result.error, "a listing of an available directory, as on a peer",
                   result.error or "a listing")


run_case(check_mount, node_count=5, timeout=80)
