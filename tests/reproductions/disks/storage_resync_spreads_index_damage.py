#!/usr/bin/python3
"""Damage to the index of one disk loses nothing, and is repaired.

Trigger: the machines are shut down one after another, and one file changes its mode in between.
Both copies of one inner index node are damaged on one disk. The machines start again.
--control kills all nodes at the same time instead, and does the same damage.
"""

import collections
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    call_in_new_thread,
    get_file_info,
    list_index_pages,
    list_read_failures,
    list_replica_nodes,
    overwrite_pages,
    print_step,
    run_scenario,
    write_files,
)

DAMAGED_NODE = 3


def run_shutdown(environment):
    cluster = environment.start_cluster(
        6, settings={**DISKLESS_CONTROLLERS, "stop_timeout_seconds": 3}
    )
    mount = cluster.mounts[0]
    sizes = write_files(cluster.mounts[DAMAGED_NODE], "scene", 2000, 200)
    group = get_file_info(mount / "scene1000")["inode_group"]
    (partner,) = set(list_replica_nodes(group)) - {DAMAGED_NODE}
    time.sleep(7)
    if not environment.is_control:
        cluster.stop_node(partner)
    (mount / "scene1000").chmod(0o664)
    time.sleep(7)  # The stores checkpoint their journals.
    if not environment.is_control:
        for index in sorted({3, 4, 5} - {partner}):
            cluster.stop_node(index)
    cluster.stop()

    disk_path = cluster.get_disk_path(DAMAGED_NODE)
    # This includes free pages that hold earlier versions of the node.
    offsets = [
        offset
        for offset, level, numbers in list_index_pages(disk_path)
        if level == 1 and numbers[0] >> 48 == group["group"]
    ]
    assert len(offsets) >= 2
    for offset in offsets:
        overwrite_pages(disk_path, offset)

    cluster.start()
    time.sleep(45)  # Scrub starts 30 s after a damaged read.
    print_step(cluster.describe_status())
    print_step(*[line for line in cluster.read_log(partner).splitlines() if "is damaged" in line])
    failures = call_in_new_thread(60, list_read_failures, mount, sizes)
    return (
        not failures,
        f"{len(sizes)} readable files",
        f"failures {dict(collections.Counter(failures.values()))}",
    )


run_scenario(run_shutdown)
