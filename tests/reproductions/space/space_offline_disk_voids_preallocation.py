#!/usr/bin/python3
"""`fallocate` reserves its range for the node's first write of each byte (docs/posix.md).

Trigger: one of four nodes is drained and stopped, so it has no data and no capacity. Only then a
program preallocates a file, and a peer fills the remaining space. With --control, the drained
node keeps running.
"""

import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, run_case, run_wutong
from space_support import preallocate_file, write_on_full_cluster


def write_beside_offline_disk(cluster):
    run_wutong("node", "drain", "node3", "--wait", "--config", cluster.get_config_path(0))
    if not IS_CONTROL:
        cluster.stop_node(3)
    time.sleep(8)  # The controller's report of the capacity can be 7 s old.
    writer = preallocate_file(cluster)
    return write_on_full_cluster(cluster, writer)


run_case(write_beside_offline_disk, 4, "256M")
