#!/usr/bin/python3
"""After a restore of all system disks, the steps of "Restore from backups" bring back every file.

Trigger: the backup predates the upgrade from 0.1.0, whose program is OLD_WUTONG. The current
program starts after the restore. The control makes the backup after the upgrade.
"""

import os
import subprocess
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    WUTONG,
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
    old_program = Path(os.environ["OLD_WUTONG"]).resolve()
    machines = create_cluster(root_directory, 4, "stop_timeout_seconds=3", program=old_program)
    files = write_files(machines, "before", 8, 20 * KIB)
    if not IS_CONTROL:
        run_while_stopped(machines, BACKUP_COMMAND)
    run_in_parallel(Machine.stop_node, machines)
    for machine in machines:
        machine.program = WUTONG
    run_in_parallel(Machine.start_node, machines)
    run_in_parallel(Machine.wait_for_health, machines)
    if IS_CONTROL:
        run_while_stopped(machines, BACKUP_COMMAND)
    files |= write_files(machines, "after", 8, 20 * KIB)

    run_in_parallel(Machine.stop_node, machines)
    for machine in machines:
        subprocess.run(RESTORE_COMMAND, shell=True, check=True, cwd=machine.directory)
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines)
    if machines[0].try_command("node", "wait", "--timeout", 45).returncode:
        # The remedy that `status` names.
        run_in_parallel(Machine.stop_node, machines)
        machines[0].run_command("node", "take-over", "--other-controllers-are-lost")
        machines[0].try_command("node", "start")  # "Start only that node."
        machines[0].try_command("node", "wait", "--timeout", 40)
        # "Replace the key of every other, and only then start them, together."
        if token := machines[0].try_command("token").stdout.strip():
            for machine in machines[1:]:
                machine.stop_node()
                machine.try_command("node", "rekey", token)
            run_in_parallel(lambda machine: machine.try_command("node", "start"), machines[1:])
    if failure := find_read_failure(machines[0], files, 15):
        raise PromiseBroken(f"expected all files, got {machines[0].describe_status()}; {failure}")
    return "expected all files, got all files"


run_scenario(restore_system_disks, 300)
