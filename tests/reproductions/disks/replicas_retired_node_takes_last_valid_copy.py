#!/usr/bin/python3
"""The runbook "Retire a node" loses no file: `drain --wait` returns when no block needs the node.

Trigger: one disk has corrupt pages. Another node is down for longer than backfill_delay_seconds,
and is drained meanwhile. It is started, so that it can hand over its data, and is then retired as
docs/runbooks.md says. --control waits 15 s after `drain --wait`.
"""

import time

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

DAMAGED_NODE, STOPPED_NODE = 3, 4


def run_maintenance(environment):
    cluster = environment.start_cluster(
        7, settings={**DISKLESS_CONTROLLERS, "backfill_delay_seconds": 3}
    )

    def run_command(*arguments, delay=0):
        run_wutong(*arguments, "--config", cluster.get_config_path(0))
        time.sleep(delay)
        print_step(*arguments, cluster.describe_status())

    sizes = write_files(cluster.mounts[DAMAGED_NODE], "frame", 1200, 24 * KIB)
    time.sleep(8)  # The stores checkpoint their journals.
    disk_path = cluster.get_disk_path(DAMAGED_NODE)
    image = disk_path.read_bytes()
    for name in list(sizes)[::19]:
        overwrite_pages(disk_path, image.index(make_contents(name, PAGE_SIZE), DATA_OFFSET))

    cluster.stop_node(STOPPED_NODE)
    time.sleep(12)
    run_command("node", "drain", f"node{STOPPED_NODE}")
    cluster.start_node(STOPPED_NODE)
    run_command("node", "drain", f"node{STOPPED_NODE}", "--wait", delay=15 * environment.is_control)
    cluster.stop_node(STOPPED_NODE)
    cluster.remove_node(STOPPED_NODE)
    run_command("node", "wait", "--timeout", 30)  # The runbook now erases the disk.
    wait_until(lambda: cluster.get_status()["resync"]["replica_count"] == 0)
    print_step(cluster.describe_status())
    failures = call_in_new_thread(60, list_read_failures, cluster.mounts[1], sizes)
    return (
        not failures,
        f"{len(sizes)} intact files",
        f"{len(failures)} failures {sorted(set(failures.values()))}",
    )


run_scenario(run_maintenance)
