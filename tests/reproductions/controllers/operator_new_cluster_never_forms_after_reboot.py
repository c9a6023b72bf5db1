#!/usr/bin/python3
"""A new cluster never forms if its machines are configured first and then boot together.

Trigger: init, start, token, two joins, and a reboot of all three. A joined machine must win the
term, so up to 12 clusters are tried. The control starts the two joined nodes once before the
reboot.
"""

from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    Machine,
    PromiseBroken,
    run_in_parallel,
    run_scenario,
)


def boot_new_clusters(root_directory: Path) -> str:
    for round_index in range(12):
        first, *others = machines = [
            Machine(root_directory, 3 * round_index + i, WUTONG) for i in range(3)
        ]
        first.configure_node(None, "stop_timeout_seconds=3")
        first.start_node()
        for machine in others:
            machine.configure_node(first.issue_token(), "stop_timeout_seconds=3")
        if IS_CONTROL:
            run_in_parallel(Machine.start_node, others)
            run_in_parallel(Machine.wait_for_health, machines)
        run_in_parallel(Machine.stop_node, machines)
        run_in_parallel(Machine.start_node, machines)
        if first.try_command("node", "wait", "--timeout", 75).returncode:
            assert all(machine.is_node_running() for machine in machines)
            terms = sorted(
                line
                for machine in machines
                for line in machine.read_log().splitlines()
                if "is active" in line
            )
            raise PromiseBroken(
                f"expected cluster {round_index + 1} to form within 75 s, got "
                f"{first.describe_status()}; last term: {terms[-1][32:]}"
            )
        run_in_parallel(Machine.kill_node, machines)
        run_in_parallel(Machine.erase_system_disk, machines)
    return "expected 12 clusters to form, got 12"


run_scenario(boot_new_clusters, timeout=320)
