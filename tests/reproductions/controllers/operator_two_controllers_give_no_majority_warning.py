#!/usr/bin/python3
"""After one of three controllers is removed, `status` has no warning, and one stop halts the
cluster.

Trigger: "Retire a node" on the controller node2, and then "Rolling reboot" on node1, whose
checks (`node wait`, no CONTROLLER_DOWN) pass. The control retires node4, which is no controller.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
    poll_until,
)


def retire_and_stop(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 5)
    retired = machines[4 if IS_CONTROL else 2]
    retired.run_command("node", "drain", retired.name, "--wait")
    retired.stop_node()
    if not poll_until(
        lambda: machines[0].try_command("node", "remove", retired.name).returncode == 0, 30, 1
    ):
        return "expected a quorum or a warning, got a refusal of 'node remove'"
    time.sleep(8)
    has_waited = machines[1].try_command("node", "wait", "--timeout", 30).returncode == 0
    status_before = machines[1].describe_status()
    if not has_waited or "MAJORITY_AT_RISK" in status_before:
        return f"expected a quorum or a warning, got {status_before}"
    machines[1].stop_node()
    time.sleep(5)
    result = call_with_timeout(lambda: (machines[3].mount / "probe").write_bytes(b"x"), 30)
    if isinstance(result, Exception):
        raise PromiseBroken(
            f"expected a working cluster after one orderly stop with {status_before}, "
            f"got {machines[3].describe_status()}; write: {result}"
        )
    return "expected a working cluster after one orderly stop, got one"


run_scenario(retire_and_stop)
