#!/usr/bin/python3
"""Current data disks keep every closed file, whatever has happened to the system disks.

Trigger: all three machines crash, and their data directories are restored from an earlier backup.
They then crash again and lose those directories, and the operator follows "Lost majority".
"""

import shutil
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    KIB,
    FileSizes,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    run_while_stopped,
    write_files,
)


def lose_data_directories(machines: list[Machine]) -> None:
    run_in_parallel(Machine.kill_node, machines)
    time.sleep(1)
    for machine in machines:
        shutil.rmtree(machine.directory / "lib")


def start_and_verify(machines: list[Machine], files: FileSizes, fault: str) -> None:
    run_in_parallel(Machine.start_node, machines)
    run_in_parallel(lambda machine: machine.try_command("node", "wait", "--timeout", 50), machines)
    if failure := find_read_failure(machines[0], files):
        raise PromiseBroken(
            f"expected every closed file after {fault}, got {failure}, "
            f"{machines[0].describe_status()}"
        )
    machines[0].run_command("fsck")


def restore_system_disks(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=1")
    run_while_stopped(machines, "cp -a lib backup")
    files = write_files(machines, "first", 100, 20 * KIB)
    lose_data_directories(machines)
    for machine in machines:
        subprocess.run(["cp", "-a", "backup", "lib"], cwd=machine.directory, check=True)
    start_and_verify(machines, files, "the restore of old data directories")

    files |= write_files(machines, "second", 100, 20 * KIB)
    lose_data_directories(machines)
    machines[0].run_command("node", "take-over", "--other-controllers-are-lost")
    start_and_verify(machines, files, "the loss of every data directory")
    return "expected 200 closed files, got all"


run_scenario(restore_system_disks)
