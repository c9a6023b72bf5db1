#!/usr/bin/python3
"""A truncated disk fails; once health is ok, any machine may be lost.

Trigger: a running node's disk file is truncated to a quarter of its size.
--control truncates it to 0 bytes.
"""

import os
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    call_in_new_thread,
    list_read_failures,
    print_step,
    run_scenario,
    write_files,
)

FAULTY_NODE, LOST_NODE = 3, 4


def run_truncation(environment):
    cluster = environment.start_cluster(6, "512M", DISKLESS_CONTROLLERS)
    sizes = write_files(cluster.mounts[FAULTY_NODE], "frame", 200, MIB)
    time.sleep(6)
    disk_path = cluster.get_disk_path(FAULTY_NODE)
    os.truncate(disk_path, 0 if environment.is_control else 64 * MIB)
    sizes |= write_files(cluster.mounts[FAULTY_NODE], "later", 5, MIB)
    time.sleep(15)
    cluster.wait_for_health(timeout=120)
    print_step(
        f"health is ok; the file has {disk_path.stat().st_size // MIB} MiB;",
        cluster.describe_status(),
    )
    print_step(
        *[line for line in cluster.read_log(FAULTY_NODE).splitlines() if "superblock" in line]
    )
    cluster.kill_nodes(LOST_NODE)
    failures = call_in_new_thread(60, list_read_failures, cluster.mounts[0], sizes)
    return (
        not failures,
        f"{len(sizes)} readable files",
        f"{len(failures)} failures {sorted(set(failures.values()))}",
    )


run_scenario(run_truncation)
