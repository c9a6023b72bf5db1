#!/usr/bin/python3
"""The first machine, restored from a backup of its installation, votes alone beside the real quorum
and crashes.

Trigger: /etc/wutong and /var/lib/wutong of the first machine are backed up before the others
join, and restored after a crash. Its data disk and all other nodes are intact. The control backs
up after they joined.
"""

import shutil
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    Machine,
    PromiseBroken,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    write_files,
)


def copy_system_disk(source: Path, target: Path) -> None:
    target.mkdir(exist_ok=True)
    for name in ("etc", "lib"):
        shutil.rmtree(target / name, ignore_errors=True)
        subprocess.run(["cp", "-a", source / name, target / name], check=True)


def back_up_machine(machine: Machine) -> None:
    machine.stop_node()
    copy_system_disk(machine.directory, machine.directory / "backup")
    machine.start_node()


def restore_first_machine(root_directory: Path, keeps_data_disk: bool = True) -> str:
    first, *others = machines = [Machine(root_directory, index, WUTONG) for index in range(3)]
    first.configure_node(None, "stop_timeout_seconds=5")
    first.start_node()
    if not IS_CONTROL:
        back_up_machine(first)
    for machine in others:
        machine.configure_node(first.issue_token())
        machine.start_node()
    run_in_parallel(Machine.wait_for_health, machines)
    if IS_CONTROL:
        back_up_machine(first)
        first.wait_for_health()
    files = write_files(machines, "shot", 100, 100_000)
    first.kill_node()
    time.sleep(2)
    copy_system_disk(first.directory / "backup", first.directory)
    if not keeps_data_disk:
        first.disk_path.unlink()
    log_offset = len(first.read_log())
    first.start_node()
    first.try_command("node", "wait", "--timeout", 30)
    if failure := find_read_failure(first, files, 10):
        votes = [
            line[32:] for line in first.read_log()[log_offset:].splitlines() if "is voting" in line
        ]
        raise PromiseBroken(
            f"expected the restored controller to catch up, got {votes}, "
            f"is_running={first.is_node_running()}, and {failure}"
        )
    return "expected the restored controller to catch up, got all files"


if __name__ == "__main__":
    run_scenario(restore_first_machine)
