#!/usr/bin/python3
"""A failed or hung disk leaves its node, mount, lease and other disks running.

Trigger: a dying disk hangs on one read and fails its writes. It is listed as failed, and the
operator runs 'wutong disk remove', as the runbook says. --control leaves out the hanging read.
"""

import subprocess
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    PAGE_SIZE,
    call_in_new_thread,
    find_offsets,
    list_read_failures,
    make_contents,
    poll_until,
    print_step,
    run_scenario,
    run_wutong,
    write_files,
)

FAULTY_NODE = 3


def run_removal(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        6, settings={**DISKLESS_CONTROLLERS, f"{FAULTY_NODE}:disk_path": disk.path}
    )
    mount = cluster.mounts[FAULTY_NODE]
    sizes = write_files(mount, "frame", 1, MIB)
    cluster.stop_node(FAULTY_NODE)  # Drops its caches.
    cluster.start()
    (offset,) = find_offsets(disk.path, make_contents("frame0", 64))
    if not environment.is_control:
        disk.send_command("bad", offset, PAGE_SIZE, 60_000)
    assert not call_in_new_thread(20, list_read_failures, mount, sizes)
    disk.send_command("fail", 0, 10**6, 10**6)

    def has_disk_failed():
        write_files(mount, "later", 1, MIB)
        return cluster.get_node(FAULTY_NODE)["disks"][0]["state"] == "failed"

    assert poll_until(has_disk_failed, 20)
    incarnation = cluster.get_node(FAULTY_NODE)["incarnation"]
    try:
        run_wutong(
            "disk",
            "remove",
            disk.path,
            "--config",
            cluster.get_config_path(FAULTY_NODE),
            check=False,
            timeout=10,
        )
    except subprocess.TimeoutExpired:
        print_step("'disk remove' has not returned after 10 s")
    time.sleep(10)
    node = cluster.get_node(FAULTY_NODE)
    return (
        node["incarnation"] == incarnation,
        "a node that keeps its lease",
        f"state {node['state']}, incarnation {incarnation} -> {node['incarnation']}",
    )


run_scenario(run_removal)
