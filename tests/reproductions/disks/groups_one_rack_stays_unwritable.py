#!/usr/bin/python3
"""A cluster accepts writes again once every node is up and every replica is complete.

Trigger: both storage nodes of a formed cluster get the same failure_domain, which only gives a
warning. One of them is then stopped for longer than backfill_delay_seconds, and started again.
--control keeps the default backfill_delay_seconds, which the outage does not reach.
"""

import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    KIB,
    call_in_new_thread,
    print_step,
    run_scenario,
    run_wutong,
    write_files,
)

STORAGE_NODES = (3, 4)


def run_outage(environment):
    settings = {} if environment.is_control else {"backfill_delay_seconds": 6}
    cluster = environment.start_cluster(5, settings={**DISKLESS_CONTROLLERS, **settings})
    for index in STORAGE_NODES:
        cluster.stop_node(index)
        cluster.start(f"{index}:failure_domain=rack1")
    call_in_new_thread(30, write_files, cluster.mounts[0], "before", 16, 100 * KIB)
    print_step(cluster.describe_status())

    cluster.stop_node(STORAGE_NODES[1])
    time.sleep(12)
    cluster.launch_nodes(STORAGE_NODES[1])
    time.sleep(10)
    try:
        call_in_new_thread(40, write_files, cluster.mounts[0], "after", 16, 100 * KIB)
    except TimeoutError as error:
        print_step(run_wutong("status", "--config", cluster.get_config_path(0), check=False).stdout)
        return False, "16 written files", str(error)
    return True, "16 written files", "all"


run_scenario(run_outage)
