#!/usr/bin/python3
"""The cluster works while a majority of its controllers votes, and a deposed controller answers
nothing. A restart restores a node's mount.

Trigger: the active controller, which is the first in the list, is cut off from the other two
controllers but not from the other nodes. A standby takes over. A healthy node then restarts in
order, twice. --control leaves out the partition.
"""

import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check

RECOVERY_TIMEOUT = 60
RESTARTED_NODE = 6


def check_rejoin(cluster):
    while (active := cluster.find_active_controller(3)) != 0:
        cluster.stop_node(active)
        cluster.start_node(active)
        cluster.wait_for_recovery(30)
    if not IS_CONTROL_RUN:
        cluster.partition_nodes([0], [1, 2])
    time.sleep(8)
    assert cluster.measure_write(RESTARTED_NODE, 20) is not None, "no write after the failover"
    for restart_count in (1, 2):
        cluster.stop_node(RESTARTED_NODE)
        cluster.start_node(RESTARTED_NODE)
        duration = cluster.measure_write(RESTARTED_NODE, RECOVERY_TIMEOUT)
        print(f"restart {restart_count}: write duration {duration}", flush=True)
        if duration is None:
            return False, (
                f"expected node{RESTARTED_NODE} to write within {RECOVERY_TIMEOUT} s of restart "
                f"{restart_count}, got no write; it reaches the active controller "
                f"node{cluster.find_active_controller(RESTARTED_NODE)}, "
                f"and node3 writes in {cluster.measure_write(3, 10)} s"
            )
    return True, "expected a write after each restart, got 2 of 2"


run_check(check_rejoin, 7, {f"{index}:has_disk": False for index in range(3)})
