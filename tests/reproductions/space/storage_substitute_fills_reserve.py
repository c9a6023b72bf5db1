#!/usr/bin/python3
"""One failed machine stalls nobody, and deleting always works.

Trigger: three storage nodes are 75% full of small files. One dies. A user runs chmod on every file.
--control leaves out the node's death.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    KIB,
    call_in_new_thread,
    print_step,
    run_scenario,
    wait_until,
    write_files,
)

DEAD_NODE = 5
FILE_SIZE = 7000


def run_chmod(environment):
    cluster = environment.start_cluster(6, "128M", DISKLESS_CONTROLLERS)
    mount = cluster.mounts[0]
    wait_until(lambda: cluster.get_status()["capacity_bytes"])
    file_count = int(0.75 * cluster.get_status()["capacity_bytes"] / (8 * KIB))

    def write_shot(index):
        (mount / f"shot{index}").mkdir()
        return list(write_files(mount, f"shot{index}/cache", 50, FILE_SIZE))

    with ThreadPoolExecutor(8) as executor:
        names = sum(executor.map(write_shot, range(file_count // 50)), [])
    time.sleep(6)
    print_step(len(names), "files;", cluster.describe_status())
    if not environment.is_control:
        cluster.kill_nodes(DEAD_NODE)

    def change_modes(first_index):
        with contextlib.suppress(OSError):  # ENOSPC is a correct answer, and TimeoutError a stall.
            for name in names[first_index::8]:
                call_in_new_thread(15, os.chmod, mount / name, 0o664)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(change_modes, range(8)))
    print_step(cluster.describe_status())

    def is_deletion_stalled(index):
        try:
            for name in names[-1 - index:: -500]:
                call_in_new_thread(30, os.unlink, cluster.mounts[index] / name)
        except TimeoutError:
            return True
        return False

    with ThreadPoolExecutor(DEAD_NODE) as executor:
        results = executor.map(is_deletion_stalled, range(DEAD_NODE))
        stalled_nodes = [index for index, is_stalled in enumerate(results) if is_stalled]
    print_step(cluster.describe_status())
    return (
        not stalled_nodes,
        "unlink to return on every live node",
        f"stalls of over 30 s on nodes {stalled_nodes}",
    )


run_scenario(run_chmod)
