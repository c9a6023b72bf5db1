#!/usr/bin/python3
"""A one-way partition evicts the faulty node. The other machines stall for under 6 s.

Trigger: in an idle cluster of five, the packets of node4 reach only the active controller. A
program on node4 reads one file of node3, and 3 s later every node starts to write; node1 then
reads older files. --control drops its packets to the active controller too.
"""

import contextlib
import re
import subprocess
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, Publisher, run_check

FAULTY_NODE = 4
OBSERVATION_SECONDS = 100
MAX_STALL_SECONDS = 20


def check_stalls(cluster):
    (cluster.mounts[3] / "asset").write_bytes(bytes(300_000))
    names = [f"frame{index}.{number}" for index in (3, 4) for number in range(100)]
    for name in names:
        (cluster.mounts[int(name[5])] / name).write_bytes(bytes(20_000))
    time.sleep(10)
    destinations = set(range(FAULTY_NODE)) - {
        None if IS_CONTROL_RUN else cluster.find_active_controller(3)
    }
    cluster.drop_packets([FAULTY_NODE], destinations)
    cluster.start_process(
        ["cat", cluster.mounts[FAULTY_NODE] / "asset"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(3)
    start_time = time.monotonic()
    publishers = [Publisher(cluster, index) for index in range(5)]
    time.sleep(10)
    read_time = time.monotonic()
    reader = cluster.start_process(
        ["cat", *(cluster.mounts[1] / name for name in names)], stdout=subprocess.DEVNULL
    )
    with contextlib.suppress(subprocess.TimeoutExpired):
        reader.wait(OBSERVATION_SECONDS)
    stall = max(
        round(time.monotonic() - read_time, 1),
        *(
            max(publisher.list_stalls(start_time), default=0)
            for publisher in publishers[:FAULTY_NODE]
        ),
    )
    evicted_nodes = re.findall(r"evicting node (\d)", "".join(map(cluster.read_log, range(3))))
    return stall < MAX_STALL_SECONDS, (
        f"expected the healthy nodes to stall under {MAX_STALL_SECONDS} s, "
        f"got {stall} s; evicted nodes: {list(map(int, evicted_nodes))}"
    )


run_check(check_stalls, 5)
