#!/usr/bin/python3
"""After one start with old copies of two disks, the current disks no longer make their groups
available.

Trigger: after a power loss, node1 and node2 start from old snapshots of their disks. The cluster
recognizes them, and their common groups stay unavailable. The operator puts the current disks
back. The control starts with the current disks, and restarts the same two nodes.
"""

import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    write_files,
)


def exchange_disk_and_snapshot(machine: Machine) -> None:
    if not IS_CONTROL:
        subprocess.run(
            "mv a other && mv snapshot a && mv other snapshot",
            shell=True,
            check=True,
            cwd=machine.disk_path.parent,
        )


def start_from_snapshots(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=5")
    for machine in machines[1:]:
        machine.stop_node()
        subprocess.run(
            ["cp", "--sparse=always", "a", "snapshot"], check=True, cwd=machine.disk_path.parent
        )
        machine.start_node()
        machine.wait_for_health()
    files = write_files(machines, "shot", 300, 100 * KIB)
    run_in_parallel(Machine.kill_node, machines)
    run_in_parallel(exchange_disk_and_snapshot, machines[1:])
    run_in_parallel(Machine.start_node, machines)
    for machine in machines[1:]:
        time.sleep(10)
        machine.stop_node()
        exchange_disk_and_snapshot(machine)
        machine.start_node()
    if machines[0].try_command("node", "wait", "--timeout", 60).returncode != 0:
        remedies = {
            warning["code"]: warning["remedy"] for warning in machines[0].get_status()["warnings"]
        }
        raise PromiseBroken(f"expected health ok with every current disk online, got {remedies}")
    if failure := find_read_failure(machines[0], files):
        raise PromiseBroken(f"expected 300 files with every current disk online, got {failure}")
    return "expected 300 files with every current disk online, got all"


run_scenario(start_from_snapshots)
