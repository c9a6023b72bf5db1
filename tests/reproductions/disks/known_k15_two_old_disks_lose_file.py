#!/usr/bin/python3
"""A node with an old disk catches up before it answers.

Trigger: the disks of both storage nodes are copied, as by a snapshot. A workstation rewrites and
closes a file. All three crash, both disks are restored from the copies, and the nodes start.
Control: only one disk is restored.
"""

import contextlib
import shutil
import time

import search_path  # noqa: F401
from known_support import DISKLESS_CONTROLLERS, IS_CONTROL, Program, Verdict, crash_nodes, run_case


def check_contents(cluster):
    (cluster.mounts[5] / "frame").write_bytes(b"old")
    time.sleep(5)
    with cluster.keep_nodes_paused(3, 4):
        for index in (3, 4):
            cluster.back_up_node(index)
    (cluster.mounts[5] / "frame").write_bytes(b"new")
    crash_nodes(cluster, 3, 4, 5)
    for index in (3,) if IS_CONTROL else (3, 4):
        shutil.rmtree(cluster.get_data_directory(index))
        cluster.restore_node(index)
    cluster.launch_nodes(3, 4, 5)
    with contextlib.suppress(AssertionError):
        cluster.wait_for_recovery(45)
    result = Program(path=cluster.mounts[0] / "frame").try_source("path.read_bytes()", 15)
    return Verdict(
        result.value == b"new" or (bool(result.error) and not IS_CONTROL),
        "b'new', an error or a stall",
        f"{result.error or result.value} with health {cluster.get_status()['health']}",
    )


run_case(check_contents, 6, "128M", {**DISKLESS_CONTROLLERS, "5:has_disk": False})
