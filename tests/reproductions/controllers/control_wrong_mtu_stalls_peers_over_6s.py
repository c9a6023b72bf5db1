#!/usr/bin/python3
"""When one link fails, the other machines stall for under 6 s.

Trigger: the packets of 1,400 bytes or more that one machine sends are dropped, as with a wrong
MTU. --control drops its packets of every size.
"""

import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, Publisher, run_check


def check_stalls(cluster):
    publishers = [Publisher(cluster, index) for index in range(4)]
    time.sleep(2)
    start_time = time.monotonic()
    cluster.drop_packets([0], {1, 2, 3}, min_size=0 if IS_CONTROL_RUN else 1400)
    time.sleep(9)
    stall = max(max(publisher.list_stalls(start_time), default=0) for publisher in publishers[1:])
    return stall < 6, f"expected the healthy nodes to stall under 6 s, got {stall} s"


run_check(check_stalls, 4)
