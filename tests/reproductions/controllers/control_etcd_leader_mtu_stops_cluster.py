#!/usr/bin/python3
"""A path that drops only large packets stalls calls for about 11 s, and up to 5 s more. The
cluster works while a majority of its controllers votes.

Trigger: the packets of 1,400 bytes or more that one machine sends are dropped, as with a wrong
MTU. That machine runs the leader of etcd. --control drops its packets of every size.
"""

import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, Publisher, run_check

OBSERVATION_SECONDS = 90
MAX_STALL_SECONDS = 40
FAULTY_NODE = 0
OBSERVER = 4


def check_stalls(cluster):
    for index in (1, 2):  # A leader that stops hands over to the member with the lowest address.
        cluster.stop_node(index)
        cluster.start_node(index)
        cluster.wait_for_recovery(30)
    publishers = [Publisher(cluster, index) for index in range(5)]
    time.sleep(5)
    start_time = time.monotonic()
    cluster.drop_packets(
        [FAULTY_NODE], set(range(5)) - {FAULTY_NODE}, min_size=0 if IS_CONTROL_RUN else 1400
    )
    time.sleep(OBSERVATION_SECONDS)
    stall = max(publishers[OBSERVER].list_stalls(start_time), default=0)
    warnings = cluster.list_warning_codes(OBSERVER)
    return stall < MAX_STALL_SECONDS or "NO_CONTROLLER" not in warnings, (
        f"expected an active controller or a stall under {MAX_STALL_SECONDS} s, got "
        f"{warnings} and {stall} s"
    )


run_check(check_stalls, 5)
