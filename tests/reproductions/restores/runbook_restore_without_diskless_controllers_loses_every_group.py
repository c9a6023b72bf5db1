#!/usr/bin/python3
"""Returning to a backup loses every group if the controllers without a disk are not restored.

The etcd data of such controllers still has the later map and write counters, so every restored disk
would count as an old copy. The runbook therefore says to delete `etcd` as well as `map`, and to
take over if that leaves no majority.

Trigger: two of the three controllers have no disk and are not restored.
Control: they are restored too.
"""

import json
import subprocess
import time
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


def run_shell_command(machines: list[Machine], command: str) -> None:
    for machine in machines:
        subprocess.run(command, shell=True, check=True, cwd=machine.directory)


def kill_nodes(machines: list[Machine]) -> None:
    run_in_parallel(Machine.kill_node, machines)
    time.sleep(1)


def check_restore(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 5, machine_settings={1: ["has_disk=false"], 2: ["has_disk=false"]}
    )
    unrestored_machines = [] if IS_CONTROL else machines[1:3]
    restored_machines = [machine for machine in machines if machine not in unrestored_machines]
    files = write_files(machines, "before", 20, 20_000)
    kill_nodes(machines)
    run_shell_command(
        restored_machines, "mkdir backup && cp -a --sparse=always etc lib disks backup"
    )
    run_in_parallel(Machine.start_node, machines)
    run_in_parallel(Machine.wait_for_health, machines)
    write_files(machines, "after", 20, 20_000)
    time.sleep(3)

    kill_nodes(machines)
    run_shell_command(restored_machines, "rm -r etc lib disks && mv backup/* .")
    run_shell_command(unrestored_machines, "rm -r lib/map lib/etcd")
    if unrestored_machines:
        machines[0].run_command("node", "take-over", "--other-controllers-are-lost")
    run_in_parallel(Machine.start_node, machines)
    expectation = "expected the backup's files after the steps of the runbook"
    if machines[0].try_command("node", "wait", "--timeout", 35).returncode != 0:
        preview = machines[0].try_command("accept-loss", "--dry-run", timeout=20).stdout
        affected_paths = [
            json.loads(line.removeprefix("affected: "))
            for line in preview.splitlines()
            if line.startswith("affected: ")
        ]
        raise PromiseBroken(
            f"{expectation}, got {machines[0].describe_status()}, and accept-loss --dry-run "
            f"lists {affected_paths}"
        )
    if failure := find_read_failure(machines[0], files):
        raise PromiseBroken(f"{expectation}, got {failure}")
    return f"{expectation}, got all {len(files)}"


if __name__ == "__main__":
    run_scenario(check_restore)
