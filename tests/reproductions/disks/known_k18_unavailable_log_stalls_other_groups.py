#!/usr/bin/python3
"""Calls that need an unavailable group stall, and all others work.

Trigger: both nodes that hold one storage node's log crash. Node 1 then reads files whose groups
all have a complete replica on a running node. The crashed nodes have never used those files.
Control: only the first of the two nodes crashes.
"""

import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Program,
    Verdict,
    crash_nodes,
    get_path_info,
    list_replica_indexes,
    run_case,
    wait_for_fence,
)


def list_groups(path):
    info = get_path_info(path)
    return [info["inode_group"], *info.get("data_groups", [])]


def check_availability(cluster):
    mount = cluster.mounts[0]
    paths_by_group = {}
    for number in range(20):
        (mount / f"shot{number}").mkdir()
        for frame in range(32):
            (mount / f"shot{number}/{frame}").write_bytes(b"frame")
        path = mount / f"shot{number}/0"
        paths_by_group[list_groups(path)[0]["group"]] = path.relative_to(mount)
    for index in range(3, cluster.node_count):
        # The first data of a small file is in the group of the log's records.
        (mount / f"private{index}").mkdir()
        probe_path = cluster.mounts[index] / f"private{index}/probe"
        probe_path.write_bytes(bytes(20_000))
        crashed_indexes = set(list_replica_indexes(list_groups(probe_path)[-1]))
        if all(set(list_replica_indexes(group)) - crashed_indexes for group in list_groups(mount)):
            break
    paths = [
        path
        for path in paths_by_group.values()
        if all(
            set(list_replica_indexes(group)) - crashed_indexes
            for part in (path, *path.parents)
            for group in list_groups(mount / part)
        )
    ]
    assert paths, "every path needs an unavailable group"
    crash_nodes(cluster, *([index] if IS_CONTROL else crashed_indexes))
    wait_for_fence(cluster, index)
    readers = [Program(path=cluster.mounts[1] / path) for path in paths]
    for reader in readers:
        reader.send_source("path.read_bytes()")
    deadline = time.monotonic() + 60
    results = [reader.read_result(max(0, deadline - time.monotonic())) for reader in readers]
    return Verdict(
        None not in results,
        f"all {len(paths)} reads of available groups to end",
        f"{results.count(None)} stalled for 60 s; the unavailable groups are "
        f"{cluster.get_status().get('unavailable_groups')}",
    )


run_case(check_availability, 8, "256M", DISKLESS_CONTROLLERS)
