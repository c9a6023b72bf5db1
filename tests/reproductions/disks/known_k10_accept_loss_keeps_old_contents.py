#!/usr/bin/python3
"""Accept-loss deletes each file that lost data; none reads as zeros or older.

Trigger: one replica's node is stopped. Preallocated files are then written and closed. The nodes
with the current replicas are lost, the stopped node returns, and an operator runs accept-loss.
Control: the stopped node returns and catches up before the others are lost.
"""

import contextlib
import os
import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Verdict,
    crash_nodes,
    get_path_info,
    list_replica_indexes,
    run_case,
    run_wutong,
    wait_for_fence,
    wait_until,
)

CONTENTS = b"n" * 5000


def get_replica_indexes(path):
    return list_replica_indexes(get_path_info(path)["inode_group"])


def check_contents(cluster):
    mount = cluster.mounts[0]
    paths = [mount / f"frame{number}" for number in range(20)]
    for path in paths:
        with open(path, "wb") as file:
            os.posix_fallocate(file.fileno(), 0, len(CONTENTS))
    cluster.check_file_system()
    stopped_index = get_replica_indexes(paths[0])[0]
    cluster.stop_node(stopped_index)
    for path in paths:
        with open(path, "r+b") as file:
            file.write(CONTENTS)
    cluster.check_file_system()
    time.sleep(3)
    lost_indexes = get_replica_indexes(paths[0])
    if IS_CONTROL:
        cluster.start_node(stopped_index)
        cluster.wait_for_recovery(60)
    crash_nodes(cluster, *lost_indexes)
    if not IS_CONTROL:
        cluster.launch_nodes(stopped_index)
    for index in lost_indexes:
        wait_for_fence(cluster, index)
    wait_until(lambda: cluster.get_node(stopped_index)["state"] == "up")
    output = run_wutong("accept-loss", mount, "--delete-affected-files").stdout
    print(output, end="")
    wrong_contents = []
    for path in paths:
        with contextlib.suppress(OSError):
            if (contents := path.read_bytes()) != CONTENTS:
                wrong_contents.append(contents)
    return Verdict(
        not wrong_contents,
        "each file to be deleted, unreadable or intact",
        f"{len(wrong_contents)} of {len(paths)} with other contents, "
        f"{wrong_contents.count(bytes(len(CONTENTS)))} of them all zeros",
    )


run_case(check_contents, 8, "256M", DISKLESS_CONTROLLERS)
