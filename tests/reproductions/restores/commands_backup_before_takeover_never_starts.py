#!/usr/bin/python3
"""After a restore of all system disks, the steps of "Restore from backups" bring back every file.

Trigger: node0 takes over between the backup and the restore. The control only restarts all nodes.
"""

import subprocess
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
    run_while_stopped,
    write_files,
)

BACKUP_COMMAND = "mkdir backup && cp -a --sparse=always etc lib backup"
RESTORE_COMMAND = "sleep 1 && rm -rf etc lib && mv backup/etc backup/lib ."


def restore_system_disks(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 4, "stop_timeout_seconds=3")
    files = write_files(machines, "before", 8, 20 * KIB)
    run_while_stopped(machines, BACKUP_COMMAND)
    run_in_parallel(Machine.stop_node, machines)
    if not IS_CONTROL:
        for machine in machines[1:3]:
            subprocess.run(["rm", "-r", machine.directory / "lib/etcd"], check=True)
        machines[0].run_command("node", "take-over", "--other-controllers-are-lost")
    run_in_parallel(Machine.start_node, machines)
    run_in_parallel(Machine.wait_for_health, machines)
    files |= write_files(machines, "after", 8, 20 * KIB)

    run_in_parallel(Machine.stop_node, machines)
    for machine in machines:
        subprocess.run(RESTORE_COMMAND, shell=True, check=True, cwd=machine.directory)
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines)
    machines[0].try_command("node", "wait", "--timeout", 45)
    if failure := find_read_failure(machines[0], files, 15):
        raise PromiseBroken(f"expected all files, got {machines[0].describe_status()}; {failure}")
    return "expected all files, got all files"


run_scenario(restore_system_disks, 300)
