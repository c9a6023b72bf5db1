#!/usr/bin/python3
"""A one-way partition evicts the faulty node. When one machine fails, the other machines
stall for under 6 s, and 10 s more if most nodes are silent.

Trigger: in a default cluster of five, the machine of the active controller stops receiving
packets from two nodes. Every other path works. --control gives the same fault to a standby
controller.
"""

import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, Publisher, run_check

OBSERVATION_SECONDS = 75
MAX_STALL_SECONDS = 20


def check_stalls(cluster):
    publishers = [Publisher(cluster, index) for index in range(5)]
    time.sleep(4)
    active = cluster.find_active_controller(3)
    faulty, observer = (active + IS_CONTROL_RUN) % 3, (active + 2) % 3
    start_time = time.monotonic()
    cluster.drop_packets([3, 4], [faulty])
    time.sleep(OBSERVATION_SECONDS)
    stall = max(publishers[observer].list_stalls(start_time), default=0)
    down_nodes = [
        index
        for index, node in cluster.get_node_statuses(observer).items()
        if node["state"] == "down"
    ]
    return stall < MAX_STALL_SECONDS, (
        f"expected node{observer}, whose links all work, to stall under {MAX_STALL_SECONDS} "
        f"s, got {stall} s; "
        f"node{faulty} is faulty, the nodes {down_nodes} are down, "
        f"{cluster.list_warning_codes(observer)}"
    )


run_check(check_stalls, 5)
