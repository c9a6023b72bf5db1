#!/usr/bin/python3
"""After a restore of all system disks, the steps of "Restore from backups" bring back every file.

Trigger: the controller node2 gets a new key between the backup and the restore, as after a
re-image. The control only restarts it.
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
    rekeyed = machines[2]
    rekeyed.stop_node()
    if not IS_CONTROL:
        rekeyed.run_command("node", "rekey", machines[0].issue_token())
    rekeyed.start_node()
    run_in_parallel(Machine.wait_for_health, machines)
    files |= write_files(machines, "after", 8, 20 * KIB)

    run_in_parallel(Machine.stop_node, machines)
    for machine in machines:
        subprocess.run(RESTORE_COMMAND, shell=True, check=True, cwd=machine.directory)
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines)
    machines[0].try_command("node", "wait", "--timeout", 45)
    if not rekeyed.is_node_running():  # "If a node's key is refused, replace it."
        rekeyed.try_command("node", "rekey", machines[0].issue_token())
        rekeyed.try_command("node", "start")
    if failure := find_read_failure(machines[0], files, 15):
        raise PromiseBroken(f"expected all files, got {machines[0].describe_status()}; {failure}")
    return "expected all files, got all files"


run_scenario(restore_system_disks, 300)
