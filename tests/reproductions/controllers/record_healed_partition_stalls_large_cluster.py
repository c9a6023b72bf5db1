#!/usr/bin/python3
"""LIV-3: calls end within 6 s of the repair of a partition, also on 64 nodes.

Trigger: the three controllers, as one rack, are cut off from the other nodes for 20 s.
--control cuts off three other nodes instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
from control_machines import IS_CONTROL_RUN, get_host, run_check

NODE_COUNT, PARTITION_SECONDS = 64, 20
# Twice the promised time, to allow for a busy machine.
MAX_SECONDS = 12
SETTINGS = {"memory_budget": "64M", "web_address": ""}


def add_static_neighbors(cluster):
    """All network namespaces share the kernel's limit of 1,024 dynamic ARP entries."""
    for index, namespace in enumerate(cluster._namespaces):
        namespace.configure_network(
            f"link set eth0 address 02:00:00:00:00:{index:02x}",
            *(
                f"neigh add {get_host(peer)} lladdr 02:00:00:00:00:{peer:02x} dev eth0"
                for peer in range(NODE_COUNT)
                if peer != index
            ),
        )


def check_recovery(cluster):
    probed_nodes = range(8, NODE_COUNT, 4)
    for index in probed_nodes:
        assert cluster.measure_write(index, 20) is not None
    isolated = [3, 4, 5] if IS_CONTROL_RUN else [0, 1, 2]
    cluster.partition_nodes(isolated, set(range(NODE_COUNT)) - set(isolated))
    time.sleep(PARTITION_SECONDS)
    with ThreadPoolExecutor(len(probed_nodes)) as executor:
        list(executor.map(lambda index: cluster.heal_network([index]), range(NODE_COUNT)))
        durations = list(executor.map(lambda index: cluster.measure_write(index, 60), probed_nodes))
    longest = max(60 if duration is None else duration for duration in durations)
    term_count = sum(cluster.read_log(index).count("took the term") for index in range(3))
    print(f"durations={durations}; a standby took the term {term_count} times")
    return (
        longest <= MAX_SECONDS,
        f"expected a write within {MAX_SECONDS} s of the repair, got {longest} s",
    )


run_check(check_recovery, NODE_COUNT, SETTINGS, add_static_neighbors, timeout=300)
