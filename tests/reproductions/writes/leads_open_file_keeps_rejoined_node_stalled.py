#!/usr/bin/python3
"""One open file in an unavailable group stalls every call on a node that has rejoined after a
fence.

Trigger: several faults. Both replicas of one file's inode are stopped. A workstation has an
unflushed write to that file, is paused until it is fenced, and rejoins. It then reads another
file, which a peer can read. With --control, the write is flushed before the pause.
"""

import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Program,
    Verdict,
    get_path_info,
    list_replica_indexes,
    run_case,
    wait_for_fence,
)

STORAGE_INDEXES, WORKSTATION_INDEX = {3, 4, 5, 6}, 7


def get_inode_replicas(path):
    return set(list_replica_indexes(get_path_info(path)["inode_group"]))


def create_file_on(cluster, prefix, replica_indexes):
    """Returns the name of a file in the root directory whose inode is on `replica_indexes`."""
    path = cluster.mounts[min(replica_indexes)] / prefix
    while True:
        for _ in range(32):
            path.unlink(missing_ok=True)
            path.write_bytes(b"frame")
        if get_inode_replicas(path) == replica_indexes:
            return prefix


def read_after_rejoin(cluster):
    running_indexes = get_inode_replicas(cluster.mounts[0])
    stopped_indexes = STORAGE_INDEXES - running_indexes
    available_name = create_file_on(cluster, "available", running_indexes)
    unavailable_name = create_file_on(cluster, "unavailable", stopped_indexes)
    writer = Program(path=cluster.mounts[WORKSTATION_INDEX] / unavailable_name)
    writer.run_source("descriptor = os.open(path, os.O_WRONLY); os.write(descriptor, b'new')")
    if IS_CONTROL:
        writer.run_source("os.fsync(descriptor)")
    with cluster.keep_nodes_paused(WORKSTATION_INDEX):
        wait_for_fence(cluster, WORKSTATION_INDEX)
        for index in stopped_indexes:
            cluster.stop_node(index)
            time.sleep(4)
    time.sleep(5)
    Program(path=cluster.mounts[0] / available_name).run_source("path.read_bytes()", 20)
    result = Program(path=cluster.mounts[WORKSTATION_INDEX] / available_name).try_source(
        "path.read_bytes()", 30
    )
    return Verdict(
        result.value == b"frame",
        "b'frame', as on a peer",
        f"{result.error or result.value} on a node that is "
        f"{cluster.get_node(WORKSTATION_INDEX)['state']}",
    )


run_case(
    read_after_rejoin,
    8,
    "128M",
    {**DISKLESS_CONTROLLERS, "7:has_disk": False, "stop_timeout_seconds": 3},
)
