#!/usr/bin/python3
"""An active controller that most nodes cannot reach hands over to a standby. The
cluster works while a majority of its controllers votes.

Trigger: one standby controller is cut off from the four other nodes of seven, but not from the
other controllers. The cluster works. The active controller then restarts in order, up to 6
times, until the cut-off standby wins the term. --control leaves out the partition.
"""

import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check, wait_until

RECOVERY_TIMEOUT = 75  # Exceeds the minimum interval between two handovers.
RENDER_NODES = [3, 4, 5, 6]


def check_handover(cluster):
    isolated = (cluster.find_active_controller(3) + 1) % 3
    if not IS_CONTROL_RUN:
        cluster.partition_nodes([isolated], RENDER_NODES)
    time.sleep(5)
    assert cluster.measure_write(3, 20) is not None, "no write before the restart"
    for attempt in range(1, 7):
        active = cluster.find_active_controller(isolated)
        cluster.stop_node(active)
        cluster.start_node(active)
        time.sleep(4)  # The leases from before the restart expire.
        duration = cluster.measure_write(3, RECOVERY_TIMEOUT)
        successor = cluster.find_active_controller(active)
        print(
            f"restart {attempt}: node{successor} is active; write duration {duration}", flush=True
        )
        if duration is None:
            states = [node["state"] for node in cluster.get_node_statuses(active).values()]
            return False, (
                f"expected a write within {RECOVERY_TIMEOUT} s on a node that reaches 2 of "
                "3 controllers, "
                f"got none; node{successor} is active, node{isolated} is cut off, states {states}"
            )
        wait_until(lambda: cluster.is_node_ready(active), 30)
    return True, "expected a write after each restart, got 6 of 6"


run_check(check_handover, 7, {f"{index}:has_disk": False for index in range(3)})
