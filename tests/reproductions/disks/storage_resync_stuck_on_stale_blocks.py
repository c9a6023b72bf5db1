#!/usr/bin/python3
"""A returning disk copies what has changed, and the cluster recovers by itself.

Trigger: the cluster is never over 85% full. While a node is down, data of one writer is deleted,
and a writer that has been running for longer writes as much. The node returns. --control deletes
and writes while the node is running.

One group stands for all groups of a disk. Blocks of 16 KiB give it as many index rows as a real
one.
"""

import os
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    KIB,
    MIB,
    call_in_new_thread,
    get_file_info,
    poll_until,
    print_step,
    run_scenario,
    write_files,
)

EARLIER_WRITER, LATER_WRITER, RETURNING_NODE = 3, 0, 5
DATA_SIZE = 175 * MIB
BLOCK_SIZE = 16 * KIB


def create_file_per_group(mount, prefix):
    """Returns paths by the group of their data."""
    paths = [mount / name for name in write_files(mount, prefix, 15, 600 * KIB)]
    return {get_file_info(path)["data_groups"][0]["group"]: path for path in paths}


def run_absence(environment):
    cluster = environment.start_cluster(6, settings={**DISKLESS_CONTROLLERS, "replica_count": 3})
    new_paths = create_file_per_group(cluster.mounts[EARLIER_WRITER], "new")
    old_paths = create_file_per_group(cluster.mounts[LATER_WRITER], "old")
    group = max(new_paths.keys() & old_paths.keys())
    new_path, old_path = new_paths.pop(group), old_paths.pop(group)
    for path in [*new_paths.values(), *old_paths.values()]:
        path.unlink()
    with open(old_path, "ab") as file:
        file.write(bytes(DATA_SIZE))
    time.sleep(6)
    print_step(cluster.describe_status())

    if not environment.is_control:
        cluster.stop_node(RETURNING_NODE)
    os.truncate(old_path, MIB)
    time.sleep(8)
    with open(new_path, "r+b", buffering=0) as file:
        for index in range(1, DATA_SIZE // BLOCK_SIZE):
            os.pwrite(file.fileno(), b"x" * BLOCK_SIZE, index * MIB)
    time.sleep(6)
    print_step(cluster.describe_status())
    if not environment.is_control:
        cluster.start_node(RETURNING_NODE)
    time.sleep(3)
    is_settled = poll_until(cluster.is_settled, 60)
    print_step(cluster.read_log(RETURNING_NODE).splitlines()[-1])
    try:
        call_in_new_thread(20, write_files, cluster.mounts[1], "frame", 3, MIB)
    except OSError as error:
        print_step("writing 3 MiB:", error)
    return is_settled, "a complete resync within 60 s", cluster.describe_status()


run_scenario(run_absence)
