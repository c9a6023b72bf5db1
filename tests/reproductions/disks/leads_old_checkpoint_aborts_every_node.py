#!/usr/bin/python3
"""A log whose last checkpoint is missing aborts every node that is asked to recover it.

Trigger: several faults. Both disks return to their state of
under a second earlier, as after a restore of snapshots or a power loss of disks that ignore
flushes. They lack only a workstation's log checkpoint, and no acknowledged write. The storage
nodes and the workstation have crashed. With --control, only one disk is restored.
With --health, the recovery must also complete.
"""

import contextlib
import shutil
import sys
import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Verdict,
    crash_nodes,
    run_case,
    wait_until,
)

STORAGE_INDEXES, WORKSTATION_INDEX = (3, 4), 5


def get_metric(cluster, index, name):
    return cluster.send_admin_request(index, b'{"command": "stats"}')["result"][name]


def lose_checkpoint(cluster):
    path = cluster.mounts[WORKSTATION_INDEX] / "frame"
    path.write_bytes(b"old")
    time.sleep(7)
    checkpoint_count = get_metric(cluster, WORKSTATION_INDEX, "wal_checkpoints_total")
    path.write_bytes(b"new")
    time.sleep(0.1)
    # A later version on the storage nodes keeps their own bounds from holding the horizon back.
    with open(cluster.mounts[0] / "frame", "ab", buffering=0) as file:
        for _ in range(100):
            file.write(b"+")
    time.sleep(0.4)
    with cluster.keep_nodes_paused(*STORAGE_INDEXES):
        for index in STORAGE_INDEXES:
            cluster.back_up_node(index)
    wait_until(
        lambda: get_metric(cluster, WORKSTATION_INDEX, "wal_checkpoints_total") > checkpoint_count,
        interval=0.001,
    )
    for index in STORAGE_INDEXES:
        cluster.pause_node(index)
    # The workstation's next heartbeats move the horizon past its checkpointed records.
    time.sleep(1.5)
    crash_nodes(cluster, *STORAGE_INDEXES, WORKSTATION_INDEX)
    for index in STORAGE_INDEXES[:1] if IS_CONTROL else STORAGE_INDEXES:
        shutil.rmtree(cluster.get_data_directory(index))
        cluster.restore_node(index)
    for index in (*STORAGE_INDEXES, WORKSTATION_INDEX):
        with contextlib.suppress(AssertionError):
            cluster.launch_nodes(index)


def list_exited_nodes(cluster):
    return [index for index in range(cluster.node_count) if not cluster.is_node_running(index)]


def wait_for_outcome(cluster):
    """Returns whether the cluster is healthy within 30 s, and no node has exited."""
    for _ in range(30):
        time.sleep(1)
        if list_exited_nodes(cluster):
            return False
        with contextlib.suppress(AssertionError):
            if cluster.get_status()["health"] == "ok":
                return True
    return False


def recover_old_log(cluster):
    deadline = time.monotonic() + 120
    for round_index in range(5):
        lose_checkpoint(cluster)
        if not wait_for_outcome(cluster) or time.monotonic() > deadline:
            break
    time.sleep(3)
    exited_indexes = list_exited_nodes(cluster)
    for index in exited_indexes:
        print(
            *[line for line in cluster.read_log(index).splitlines() if "cannot write" in line][-1:]
        )
    if "--health" in sys.argv and not exited_indexes:
        health = cluster.get_status()["health"]
        return Verdict(health == "ok", "health ok 30 s after the restart", health)
    return Verdict(
        not exited_indexes,
        "no node to exit",
        f"an exit of the nodes {exited_indexes} in {round_index + 1} rounds",
    )


run_case(recover_old_log, 6, "128M", {**DISKLESS_CONTROLLERS, "5:has_disk": False})
