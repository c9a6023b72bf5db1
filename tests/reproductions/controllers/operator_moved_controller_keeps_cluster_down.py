#!/usr/bin/python3
"""A controller that got a new address during a shutdown becomes active, and no node ever finds it.

Trigger: the cluster is shut down, one controller's address is changed, and all nodes start. The
moved controller must win the term, so this is repeated up to 8 times. The control changes no
address.
"""

from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    write_files,
)


def move_controller(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=3")
    files = write_files(machines, "shot", 20, 20_000)
    for round_index in range(8):
        run_in_parallel(Machine.stop_node, machines)
        moved = machines[round_index % 3]
        if not IS_CONTROL:
            moved.set_config_key("address", f"10.0.0.{50 + round_index}:7400")
        run_in_parallel(Machine.start_node, machines)
        if any(
            machine.try_command("node", "wait", "--timeout", 75).returncode for machine in machines
        ):
            assert all(machine.is_node_running() for machine in machines)
            raise PromiseBroken(
                f"expected a working cluster 75 s after start {round_index + 1}, got "
                f"{moved.describe_status()}; "
                f"read: {find_read_failure(moved, files, 5)}; log: "
                f"{moved.read_log().splitlines()[-1][27:]}"
            )
    return "expected a working cluster after each of 8 starts, got it"


run_scenario(move_controller, timeout=300)
