#!/usr/bin/python3
"""A machine that joins at a dead node's address is placed as if it were in that node's rack.

Trigger: node3 (rack d) dies and is repaired. A new machine in rack a joins at its address.
Health is ok, the disks are nearly empty, and rack a fails. The control gives the new machine an
unused address.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    WUTONG,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_scenario,
    poll_until,
    write_files,
)


def reuse_address(root_directory: Path) -> str:
    racks = {index: [f"failure_domain={rack}"] for index, rack in enumerate("abcd")}
    *machines, dead = create_cluster(
        root_directory, 4, "backfill_delay_seconds=5", machine_settings=racks
    )
    observer = machines[1]
    dead.kill_node()
    time.sleep(5)
    observer.wait_for_health()
    successor = Machine(root_directory, 4, WUTONG)
    if not IS_CONTROL:
        successor.host = dead.host
    successor.configure_node(observer.issue_token(), "failure_domain=a")
    successor.start_node()
    time.sleep(10)
    assert poll_until(lambda: observer.get_status().get("moving_group_count") == 0, 60)
    files = write_files([*machines, successor], "shot", 400, 64 * KIB)
    successor.wait_for_health()
    time.sleep(5)
    status_before = observer.describe_status()
    machines[0].kill_node()
    successor.kill_node()
    time.sleep(10)
    if failure := find_read_failure(observer, files, 35):
        group_count = len(observer.get_status()["unavailable_groups"])
        path_count = observer.run_command("accept-loss", "--dry-run").count("affected:")
        raise PromiseBroken(
            f"expected every file after the loss of one rack ({status_before}), got {failure}, "
            f"{group_count} unavailable groups and {path_count} affected paths"
        )
    return "expected every file after the loss of one rack, got them"


run_scenario(reuse_address)
