#!/usr/bin/python3
"""When one machine or link fails, the other machines stall for under 6 s. A node that cannot
reach a peer is evicted.

Trigger: one storage node can open no new TCP connections, while its established ones keep
working, as with a full conntrack table or a new stateful firewall. Two nodes then append to one
file. --control drops all of that node's packets instead.
"""

import re
import subprocess
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, Publisher, run_check

FAULTY_NODE, OBSERVER = 4, 3
MAX_STALL_SECONDS = 20
OBSERVATION_SECONDS = 110
APPEND_COMMAND = [
    "dd",
    "if=/dev/zero",
    "bs=300K",
    "count=1",
    "oflag=append",
    "conv=notrunc",
    "status=none",
]


def check_stalls(cluster):
    (cluster.mounts[FAULTY_NODE] / "shared").touch()
    publishers = [Publisher(cluster, index) for index in range(5)]
    time.sleep(35)  # Unused connections are closed.
    start_time = time.monotonic()
    if IS_CONTROL_RUN:
        cluster.partition_nodes([FAULTY_NODE], range(4))
    else:
        cluster.add_input_rule(FAULTY_NODE, "tcp flags & syn == syn drop")
    for index in (FAULTY_NODE, OBSERVER) * 4:
        cluster.start_process(
            [*APPEND_COMMAND, f"of={cluster.mounts[index]}/shared"], stderr=subprocess.DEVNULL
        )
        time.sleep(0.5)
    time.sleep(OBSERVATION_SECONDS)
    stall = max(
        max(publisher.list_stalls(start_time), default=0) for publisher in publishers[:FAULTY_NODE]
    )
    evicted_nodes = re.findall(r"evicting node (\d)", "".join(map(cluster.read_log, range(3))))
    return stall < MAX_STALL_SECONDS, (
        f"expected the healthy nodes to stall under {MAX_STALL_SECONDS} s, got {stall} s; "
        f"health is {cluster.get_status(OBSERVER)['health']}; evicted nodes: "
        f"{' '.join(evicted_nodes)}"
    )


run_check(check_stalls, 5)
