#!/usr/bin/python3
"""Calls on an unavailable group continue without loss if one of its disks returns.

Trigger: one machine is lost. Another is started by mistake from an earlier copy of its disk, which
the cluster rightly ignores. It is then started with its current disk.
--control leaves out the start with the earlier copy.
"""

import subprocess
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    call_in_new_thread,
    list_read_failures,
    poll_until,
    print_step,
    run_scenario,
    run_wutong,
    write_files,
)

RESTORED_NODE, LOST_NODE = 3, 4


def run_restore(environment):
    cluster = environment.start_cluster(
        7, settings={**DISKLESS_CONTROLLERS, "stop_timeout_seconds": 3}
    )
    mount, disk_path = cluster.mounts[0], cluster.get_disk_path(RESTORED_NODE)
    old_path, current_path = disk_path.with_name("old"), disk_path.with_name("current")
    cluster.stop_node(RESTORED_NODE)
    subprocess.run(["cp", "--sparse=always", disk_path, old_path], check=True)
    cluster.start()
    sizes = write_files(cluster.mounts[RESTORED_NODE], "frame", 32, MIB)
    cluster.erase_nodes(LOST_NODE)
    time.sleep(8)
    cluster.kill_nodes(RESTORED_NODE)
    if not environment.is_control:
        disk_path.rename(current_path)
        old_path.rename(disk_path)
        cluster.launch_nodes(RESTORED_NODE)
        time.sleep(8)
        cluster.kill_nodes(RESTORED_NODE)
        current_path.rename(disk_path)
    time.sleep(1)
    cluster.launch_nodes(RESTORED_NODE)
    time.sleep(3)
    if not poll_until(lambda: not cluster.get_status()["unavailable_groups"], 60):
        print_step(run_wutong("status", mount).stdout)
        return (
            False,
            "available groups",
            f"{len(cluster.get_status()['unavailable_groups'])} unavailable after 60 s",
        )
    failures = call_in_new_thread(30, list_read_failures, mount, sizes)
    return not failures, "the closed contents", failures or "those"


run_scenario(run_restore)
