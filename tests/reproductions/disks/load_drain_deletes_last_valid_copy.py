#!/usr/bin/python3
"""A corrupt copy is replaced from the other copy, and a drain never costs a file.

Trigger: one disk has corrupt pages. Another node is stopped in order for longer than
backfill_delay_seconds, and is drained before it starts again. No disk is lost.
--control drains it after it has returned.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from storage_support import (
    DATA_OFFSET,
    DISKLESS_CONTROLLERS,
    KIB,
    PAGE_SIZE,
    call_in_new_thread,
    list_read_failures,
    make_contents,
    overwrite_pages,
    print_step,
    run_scenario,
    run_wutong,
    wait_until,
    write_files,
)

DAMAGED_NODE, DRAINED_NODE = 3, 4


def run_drain(environment):
    cluster = environment.start_cluster(
        7, settings={**DISKLESS_CONTROLLERS, "backfill_delay_seconds": 3}
    )
    sizes = write_files(cluster.mounts[DAMAGED_NODE], "frame", 1200, 24 * KIB)
    time.sleep(8)  # The stores checkpoint their journals.
    disk_path = cluster.get_disk_path(DAMAGED_NODE)
    image = Path(disk_path).read_bytes()
    for name in list(sizes)[::30]:
        overwrite_pages(disk_path, image.index(make_contents(name, PAGE_SIZE), DATA_OFFSET))

    cluster.stop_node(DRAINED_NODE)
    time.sleep(12)
    print_step(cluster.describe_status())
    if environment.is_control:
        cluster.start_node(DRAINED_NODE)
        time.sleep(3)
        wait_until(cluster.is_settled)
    run_wutong("node", "drain", f"node{DRAINED_NODE}", "--config", cluster.get_config_path(0))
    cluster.start()
    time.sleep(5)
    wait_until(cluster.is_settled)
    print_step(cluster.describe_status())
    failures = call_in_new_thread(60, list_read_failures, cluster.mounts[1], sizes)
    return (
        not failures,
        f"{len(sizes)} intact files",
        f"{len(failures)} failures {sorted(set(failures.values()))}",
    )


run_scenario(run_drain)
