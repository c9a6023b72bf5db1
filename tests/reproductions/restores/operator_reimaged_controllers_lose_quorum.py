#!/usr/bin/python3
"""Re-imaging the machines of a cluster with five controllers, one at a time, stops the cluster.

Trigger: the runbook "Re-image a machine" on node0 and then node1, each with the settings of its
first `join`. Both were controllers by default. `node wait` returns, and node2 then stops in
order. The control adds `--set is_controller=true` to both joins.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
    write_files,
)


def reimage_controllers(root_directory: Path) -> str:
    role = ["is_controller=true"]
    machines = create_cluster(root_directory, 5, machine_settings={3: role, 4: role})
    observer = machines[4]
    write_files(machines, "shot", 20, 64 * KIB)
    for machine in machines[:2]:
        machine.stop_node()
        machine.erase_system_disk()
        machine.configure_node(observer.issue_token(), *(role if IS_CONTROL else []))
        machine.start_node()
        if machine.try_command("node", "wait", "--timeout", 45).returncode != 0:
            return f"expected a quorum or a warning, got {observer.describe_status()}"
    time.sleep(6)
    machines[2].wait_for_health()
    status_before = observer.describe_status()
    if "MAJORITY_AT_RISK" in status_before or "CONTROLLER_" in status_before:
        return f"expected a quorum or a warning, got {status_before}"
    machines[2].stop_node()
    time.sleep(5)
    result = call_with_timeout(lambda: (observer.mount / "probe").write_bytes(b"x"), 30)
    if isinstance(result, Exception):
        raise PromiseBroken(
            f"expected a working cluster after one orderly stop with {status_before}, "
            f"got {observer.describe_status()}; write: {result}"
        )
    return "expected a working cluster after one orderly stop, got one"


run_scenario(reimage_controllers)
