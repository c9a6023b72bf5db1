#!/usr/bin/python3
"""A returning disk revives no deleted block, and no block is orphaned.

Trigger: both copies of one index leaf are damaged on one disk. While the node with the other
replica reboots, a file is overwritten in part, which deletes blocks of that leaf. --control
overwrites it while that node is running.
"""

import os
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    get_file_info,
    list_index_pages,
    list_replica_nodes,
    overwrite_pages,
    print_step,
    run_scenario,
    run_wutong,
    wait_until,
    write_files,
)

DAMAGED_NODE = 3


def run_deletion(environment):
    cluster = environment.start_cluster(6, "512M", DISKLESS_CONTROLLERS)
    mount = cluster.mounts[0]
    write_files(cluster.mounts[DAMAGED_NODE], "cache", 1, 60 * MIB)
    (group,) = get_file_info(mount / "cache0")["data_groups"]
    (partner,) = set(list_replica_nodes(group)) - {DAMAGED_NODE}
    # The first restart leaves tombstones beside the leaf, for which a resync would read it.
    cluster.stop_node(DAMAGED_NODE)
    cluster.start()
    time.sleep(30)
    cluster.stop_node(DAMAGED_NODE)
    disk_path = cluster.get_disk_path(DAMAGED_NODE)
    leaves = [
        (numbers, offset)
        for offset, level, numbers in list_index_pages(disk_path)
        if level == 0
        and numbers[0] >> 48 == group["group"]
        and numbers[-1] - numbers[0] == len(numbers) - 1 >= 5
    ]
    assert leaves
    for numbers, offset in leaves:
        if max(leaves)[0][0] in numbers:
            overwrite_pages(disk_path, offset)
    cluster.start()
    wait_until(cluster.is_settled)
    if not environment.is_control:
        cluster.stop_node(partner)
    with open(mount / "cache0", "r+b", buffering=0) as file:
        for offset in range(0, 60 * MIB, 2 * MIB):
            os.pwrite(file.fileno(), bytes(MIB), offset)
    time.sleep(30)
    cluster.start()
    time.sleep(15)
    print_step(cluster.describe_status())
    print_step(*[line for line in cluster.read_log(DAMAGED_NODE).splitlines() if "damaged" in line])
    result = run_wutong("fsck", mount, check=False, timeout=60)
    print_step((result.stdout + result.stderr)[-600:])
    return (
        result.returncode == 0,
        "a clean file system",
        f"{result.stdout.count('orphaned_block')} orphaned blocks",
    )


run_scenario(run_deletion)
