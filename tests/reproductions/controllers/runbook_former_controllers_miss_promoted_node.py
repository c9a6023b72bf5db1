#!/usr/bin/python3
"""Former controllers rejoin after a takeover on a node that was no controller.

Trigger: all three controllers crash, and node3 takes over. They return with their data, and with
its address in `controllers`, as the runbook requires on every node.
"""

from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    KIB,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    write_files,
)


def return_former_controllers(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory,
        5,
        "initial_storage_node_count=2",
        machine_settings={index: ["has_disk=false"] for index in range(3)},
    )
    former, survivors, successor = machines[:3], machines[3:], machines[3]
    run_in_parallel(Machine.kill_node, machines)
    for machine in machines:
        machine.set_config_key("controllers", [f"{successor.host}:7400"])
    successor.set_config_key("is_controller", True)
    successor.run_command("node", "take-over", "--other-controllers-are-lost")
    run_in_parallel(Machine.start_node, survivors)
    successor.wait_for_copies()
    files = write_files(survivors, "shot", 20, 20 * KIB)
    run_in_parallel(Machine.start_node, former)
    for machine in former:
        result = machine.try_command("node", "wait", "--timeout", 40)
        if failure := find_read_failure(machine, files, 10) or result.stderr:
            raise PromiseBroken(
                f"expected {machine.name} to rejoin, got {machine.describe_status()}, and {failure}"
            )
    return "expected the former controllers to rejoin, got all files on each"


run_scenario(return_former_controllers)
