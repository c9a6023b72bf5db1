#!/usr/bin/python3
"""A truncated disk counts as failed, and leaves its node and other disks running.

Trigger: one of a node's two disk files is truncated to 0 bytes while files are written. The disk
fails, and the cluster repairs it. Later the node restarts.
--control truncates the file while the node is stopped.
"""

import os

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    print_step,
    run_scenario,
    run_wutong,
    wait_until,
    write_files,
)

FAULTY_NODE = 3


def run_restart(environment):
    cluster = environment.start_cluster(
        6,
        settings={**DISKLESS_CONTROLLERS, f"{FAULTY_NODE}:additional_disk_paths": ["second_disk"]},
    )
    mount, disk_path = cluster.mounts[FAULTY_NODE], cluster.get_disk_path(FAULTY_NODE)
    write_files(mount, "frame", 100, MIB)
    if not environment.is_control:
        os.truncate(disk_path, 0)
        write_files(mount, "later", 40, MIB)
        wait_until(lambda: "failed" in [disk["state"] for disk in cluster.list_disks()])
    wait_until(cluster.is_settled)
    print_step(cluster.describe_status())
    cluster.stop_node(FAULTY_NODE)
    if environment.is_control:
        os.truncate(disk_path, 0)
    result = run_wutong("local", "start", cluster.directory, FAULTY_NODE, check=False)
    return (
        result.returncode == 0,
        "a node that starts without its failed disk",
        "that" if result.returncode == 0 else result.stderr.splitlines()[-1],
    )


run_scenario(run_restart)
