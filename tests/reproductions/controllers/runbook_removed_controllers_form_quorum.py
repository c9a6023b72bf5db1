#!/usr/bin/python3
"""Controllers that were removed after a takeover start no second cluster when they return.

Trigger: node1 and node2 crash while the others are off. node0 takes over, and the operator removes
the two, which revokes their keys. They then boot with their data. The control does not remove them.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    Machine,
    PromiseBroken,
    create_cluster,
    run_in_parallel,
    run_scenario,
    poll_until,
)


def start_removed_controllers(root_directory: Path) -> str:
    settings = {1: ["has_disk=false"], 2: ["has_disk=false"]}
    successor, *former, storage = create_cluster(
        root_directory,
        4,
        "initial_storage_node_count=2",
        "stop_timeout_seconds=1",
        machine_settings=settings,
    )
    run_in_parallel(Machine.kill_node, [successor, storage])
    time.sleep(7)
    run_in_parallel(Machine.kill_node, former)
    successor.run_command("node", "take-over", "--other-controllers-are-lost")
    run_in_parallel(Machine.start_node, [successor, storage])
    successor.wait_for_copies()
    for machine in [] if IS_CONTROL else former:
        successor.run_command("node", "remove", machine.name)
    log_offset = len(former[0].read_log())
    run_in_parallel(Machine.start_node, former)
    if poll_until(lambda: "starts with its data" in former[0].read_log()[log_offset:], 6):
        time.sleep(5)
        raise PromiseBroken(f"expected one cluster, got another with {former[0].describe_status()}")
    return "expected one cluster, got no second quorum"


run_scenario(start_removed_controllers)
