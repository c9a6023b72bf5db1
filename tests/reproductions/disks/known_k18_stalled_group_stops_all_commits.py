#!/usr/bin/python3
"""A stalled group delays no other.

Trigger: both replicas of some groups crash. Node 0, with memory_budget=64M, then sets extended
attributes on open files in those groups. Afterwards it cannot write a file in a healthy group.
Control: it does not change the files in the unavailable groups.
"""

import collections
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

REWRITE_FILES = """
for descriptor in descriptors:
    os.pwrite(descriptor, os.urandom(8000), 0)
    os.fsync(descriptor)
"""


def get_replica_indexes(path):
    return frozenset(list_replica_indexes(get_path_info(path)["inode_group"]))


def check_availability(cluster):
    mount = cluster.mounts[0]
    paths_by_replicas = collections.defaultdict(list)
    for number in range(40):
        (mount / f"shot{number}").mkdir()
        for frame in range(32):
            path = mount / f"shot{number}/{frame}"
            path.write_bytes(b"frame")
            paths_by_replicas[get_replica_indexes(path)].append(path)
    stopped_indexes = max(paths_by_replicas, key=lambda indexes: len(paths_by_replicas[indexes]))
    healthy_indexes = min(paths_by_replicas, key=lambda indexes: len(indexes & stopped_indexes))
    stalled_writer = Program(paths=paths_by_replicas[stopped_indexes])
    healthy_writer = Program(paths=paths_by_replicas[healthy_indexes][:1])
    for writer in (stalled_writer, healthy_writer):
        writer.run_source("descriptors = [os.open(path, os.O_WRONLY) for path in paths]")
        writer.run_source(REWRITE_FILES)
    for index in stopped_indexes:
        cluster.kill_nodes(index)
        wait_for_fence(cluster, index)
        time.sleep(4)
        for writer in (stalled_writer, healthy_writer):
            print(f"rewrite without node {index}: {writer.try_source(REWRITE_FILES, 10)}")
    if not IS_CONTROL:
        result = stalled_writer.try_source(
            "for descriptor in descriptors: os.setxattr(descriptor, 'user.data', bytes(60000))", 15
        )
        print(f"setxattr on {len(paths_by_replicas[stopped_indexes])} files: {result}")
    result = healthy_writer.try_source(REWRITE_FILES, 45)
    return Verdict(
        not result.error,
        "a write and fsync in a healthy group to succeed",
        result.error or "success",
    )


run_case(check_availability, 7, "256M", {**DISKLESS_CONTROLLERS, "0:memory_budget": "64M"})
