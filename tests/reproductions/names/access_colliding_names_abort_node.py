#!/usr/bin/python3
"""An ordinary user aborts any node by creating about 4,100 empty files in one directory.

Trigger: the names have one hash, so their bucket exceeds the 1 MiB limit of a block. Afterwards
a single further create aborts another node. Any errno from a create is accepted.
Control: as many names of the same length with different hashes.
"""

import os
import time

import search_path  # noqa: F401
from access_name_hashes import create_directory_and_names
from access_support import IS_CONTROL, run_case, run_in_child

USER_ID = 1001


def create_files(mounts):
    directory, names = create_directory_and_names(mounts[0] / "home", 4300, not IS_CONTROL)
    created_count = 0
    for mount, mount_names in ((mounts[0], names[:-1]), (mounts[1], names[-1:])):
        os.chdir(mount / "home" / directory.name)
        try:
            for name in mount_names:
                os.mknod(name)
                created_count += 1
        except OSError:
            pass
    return created_count


def check_nodes(workspace):
    cluster = workspace.start_cluster(3)
    (cluster.mounts[0] / "home").mkdir()
    os.chown(cluster.mounts[0] / "home", USER_ID, USER_ID)
    created_count = run_in_child(lambda: create_files(cluster.mounts), 170, uid=USER_ID)
    time.sleep(2)
    failures = {
        index: [line for line in cluster.read_log(index).splitlines() if "critical" in line]
        for index in range(3)
        if not cluster.is_node_running(index)
    }
    return (
        not failures,
        "3 running nodes",
        f"{3 - len(failures)} after {created_count} creates {failures or ''}",
    )


run_case(check_nodes, timeout=200)
