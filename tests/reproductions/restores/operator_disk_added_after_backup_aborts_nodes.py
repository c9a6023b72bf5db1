#!/usr/bin/python3
"""After a whole cluster is restored, 'disk add' of a disk that is newer than the backup aborts
several nodes.

Trigger: the stopped cluster is backed up, gets a fourth disk, and is later restored. It is
healthy and clean. The operator adds the fourth disk again. The control erases that disk first.
"""

import shutil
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
    run_in_parallel,
    run_scenario,
    poll_until,
    write_files,
)


def copy_state(source: Path, target: Path) -> None:
    target.mkdir(exist_ok=True)
    for name in ("etc", "lib", "disks"):
        shutil.rmtree(target / name, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", source / name, target / name], check=True)


def start_cluster(machines: list[Machine]) -> None:
    run_in_parallel(Machine.start_node, machines)
    run_in_parallel(Machine.wait_for_health, machines)


def restore_and_add_disk(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=3")
    disk_path = root_directory / "fourth-disk"
    write_files(machines, "before", 100, 100 * KIB)
    run_in_parallel(Machine.stop_node, machines)
    for machine in machines:
        copy_state(machine.directory, machine.directory / "backup")
    start_cluster(machines)
    machines[0].run_command("disk", "add", disk_path)
    time.sleep(5)
    write_files(machines, "abandoned", 300, 100 * KIB)
    time.sleep(30)  # The disk's floors pass the tick of the backup.
    run_in_parallel(Machine.stop_node, machines)
    for machine in machines:
        copy_state(machine.directory / "backup", machine.directory)
    start_cluster(machines)
    machines[0].run_command("fsck", "--data")
    if IS_CONTROL:
        disk_path.unlink()
    add_code = machines[0].try_command("disk", "add", disk_path).returncode
    time.sleep(5)
    try:
        write_files(machines, "after", 300, 100 * KIB, timeout=20)
    except AssertionError as error:
        print(error)
    if poll_until(lambda: not all(machine.is_node_running() for machine in machines), 5):
        exited = [machine for machine in machines if not machine.is_node_running()]
        messages = [line[27:] for line in exited[0].read_log().splitlines() if " critical " in line]
        raise PromiseBroken(
            f"expected 3 running nodes after disk add (exit code {add_code}), "
            f"got {3 - len(exited)}: {messages}"
        )
    result = machines[0].try_command("fsck", "--data")
    if result.returncode != 0:
        raise PromiseBroken(f"expected a clean file system, got {result.stderr.strip()}")
    return "expected 3 running nodes and a clean file system, got them"


run_scenario(restore_and_add_disk)
