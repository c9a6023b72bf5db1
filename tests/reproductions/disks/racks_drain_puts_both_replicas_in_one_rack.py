#!/usr/bin/python3
"""While a replica moves within a rack, the loss of the other rack leaves its group writable.

Trigger: node0 and node1 are in rack a, and node2 is in rack b. node0 is drained, and node2 stops
answering during the copy. Write sets of {node0, node1} remain, and HasIndependentReplicas accepts
them since 985abd1, although no `failure_domain` has changed. --control leaves out the drain.
"""

import signal
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    MIB,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
    write_files,
)


def write_without_second_rack(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 3, disk_size="512M",
        machine_settings={index: [f"failure_domain={rack}"] for index, rack in enumerate("aab")},
    )
    write_files(machines[:1], "shot", 150, MIB)
    time.sleep(15)  # Rebalancing has the same effect as the drain, so it has to end first.
    assert machines[0].get_status()["moving_group_count"] == 0, "replicas are still moving"
    if not IS_CONTROL:
        machines[0].run_command("node", "drain", "node0")
    time.sleep(0.1)
    machines[2].signal_node(signal.SIGSTOP)
    time.sleep(8)
    path = machines[0].mount / "shot/0/frame"
    result = call_with_timeout(lambda: path.write_bytes(bytes(100 * KIB)), 20)
    if isinstance(result, TimeoutError):
        return "expected close to wait for rack b, got no return within 20 s"
    assert result == 100 * KIB, f"the write failed with {result!r}"
    lines = machines[0].run_command("info", path, uses_config=False).splitlines()
    location = " ".join(next(line for line in lines if line.startswith("data")).split())
    raise PromiseBroken(
        f"expected close to wait for rack b, got success with both copies in rack a ({location}); "
        f"{machines[1].describe_status()}"
    )


run_scenario(write_without_second_rack)
