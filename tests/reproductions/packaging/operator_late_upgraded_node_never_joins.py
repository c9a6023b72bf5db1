#!/usr/bin/python3
"""A node that starts minutes after the upgrade from 0.1 never joins while a rekeyed controller is
active.

Trigger: the runbook "Replace a key" on one controller, which later becomes active. The control
only restarts it.
"""

import os
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    Machine,
    PromiseBroken,
    create_cluster,
    run_in_parallel,
    run_scenario,
)


def start_late_node(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory,
        4,
        "stop_timeout_seconds=5",
        machine_settings={3: ["has_disk=false"]},
        program=Path(os.environ["OLD_WUTONG"]).resolve(),
    )
    *controllers, late = machines
    run_in_parallel(Machine.stop_node, machines)
    for machine in machines:
        machine.program = WUTONG
    run_in_parallel(Machine.start_node, controllers)
    run_in_parallel(Machine.wait_for_health, controllers)
    rekeyed = controllers[2]
    rekeyed.stop_node()
    if not IS_CONTROL:
        rekeyed.run_command("node", "rekey", controllers[0].issue_token())
    rekeyed.start_node()
    for _ in range(20):
        run_in_parallel(Machine.wait_for_health, controllers)
        address = rekeyed.get_status()["active_controller"]
        active = next(machine for machine in controllers if address == f"{machine.host}:7400")
        if active is rekeyed:
            break
        active.stop_node()
        active.start_node()
    assert active is rekeyed, "node2 did not become active in 20 restarts"
    late.start_node()
    if late.try_command("node", "wait", "--timeout", 60).returncode:
        raise PromiseBroken(
            f"expected the late node to join within 60 s, got {late.describe_status()} "
            f"beside a cluster with {rekeyed.describe_status()}"
        )
    return "expected the late node to join, got it"


run_scenario(start_late_node, timeout=300)
