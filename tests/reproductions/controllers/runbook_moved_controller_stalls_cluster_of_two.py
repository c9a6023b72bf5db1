#!/usr/bin/python3
"""Changing the address of the first machine of a cluster of two stalls both mounts for good.

Both machines are controllers, so the manual's extra step for a cluster with only one does not
apply. Only the first has an etcd member. Neither node tries its new address, not even its own.

Trigger: the first controller is stopped, gets another `address`, and is started.
Control: the second controller moves instead.
"""

from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_scenario,
    write_files,
)


def check_move(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 2, "initial_storage_node_count=2", "stop_timeout_seconds=3"
    )
    assert all(node["is_controller"] for node in machines[0].get_status()["nodes"])
    files = write_files(machines, "frames", 8, 20_000)
    machine = machines[1 if IS_CONTROL else 0]
    machine.stop_node()
    machine.set_config_key("address", "10.0.0.50:7400")
    machine.start_node()
    expectation = "expected a working cluster after one of two controllers has moved"
    if machine.try_command("node", "wait", "--timeout", 40).returncode != 0:
        raise PromiseBroken(f"{expectation}, got {machine.describe_status()} after 40 s")
    assert find_read_failure(machine, files) is None
    return f"{expectation}, got one"


if __name__ == "__main__":
    run_scenario(check_move)
