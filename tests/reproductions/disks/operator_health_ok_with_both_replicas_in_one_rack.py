#!/usr/bin/python3
"""Health stays `ok`, with no warning about it, while both replicas of a group share a failure
domain.

Trigger: the operator sets failure_domain on the two large nodes, as the manual says. The other
racks lack the room for all second copies. After 40 s, `node wait` returns and the rack fails.
The control has less data, so that the copies fit.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    MIB,
    Machine,
    PromiseBroken,
    create_cluster,
    run_in_parallel,
    run_scenario,
    write_files,
)


def set_failure_domain(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 5, machine_settings=dict.fromkeys(range(3), ["disk_size=128M"])
    )
    observer, rack = machines[0], machines[3:]
    time.sleep(3)
    for batch_index in range(2 if IS_CONTROL else 8):
        write_files(rack, f"shot{batch_index}", 50, MIB)
        time.sleep(1)
    for machine in rack:
        machine.stop_node()
        machine.set_config_key("failure_domain", "rack1")
        if machine.try_command("node", "start").returncode != 0:
            return "expected separate replicas or a warning, got a refusal of the failure domain"
        machine.try_command("node", "wait", "--timeout", 20)
    time.sleep(40)
    status, description = observer.get_status(), observer.describe_status()
    if status["health"] != "ok" or "domain" in str(status["warnings"]).lower():
        return f"expected separate replicas or a warning, got {description}"
    run_in_parallel(Machine.kill_node, rack)
    time.sleep(8)
    if affected_count := observer.run_command("accept-loss", "--dry-run").count("affected: "):
        raise PromiseBroken(
            f"expected no loss with one rack after {description}, got {affected_count} "
            "affected paths"
        )
    return "expected no loss with one rack, got none"


run_scenario(set_failure_domain)
