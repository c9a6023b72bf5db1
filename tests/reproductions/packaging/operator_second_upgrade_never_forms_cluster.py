#!/usr/bin/python3
"""After a rollback to a backup of release 0.1.0, the next upgrade never forms a cluster.

Trigger: a stopped cluster of 0.1.0 is backed up, upgraded, and restored; the configuration files
are copied over their directory, as tar does. It runs on 0.1.0, and is upgraded again. The
control empties the configuration directory before the restore.
"""

import os
import subprocess
import time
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
    write_files,
)


def restart_with_program(
    machines: list[Machine], program: Path, command_while_stopped: str = "true"
) -> None:
    run_in_parallel(Machine.stop_node, machines)
    time.sleep(1)
    for machine in machines:
        subprocess.run(command_while_stopped, shell=True, check=True, cwd=machine.directory)
        machine.program = program
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines)


def upgrade_twice(root_directory: Path) -> str:
    old_program = Path(os.environ["OLD_WUTONG"]).resolve()
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=3", program=old_program)
    files = write_files(machines, "shot", 100, 50 * KIB)
    restart_with_program(
        machines, WUTONG, "mkdir backup && cp -a --sparse=always etc lib disks backup"
    )
    run_in_parallel(Machine.wait_for_health, machines)
    restart_with_program(
        machines, old_program, f"rm -r lib disks {'etc' * IS_CONTROL} && cp -a backup/* ."
    )
    run_in_parallel(Machine.wait_for_health, machines)
    restart_with_program(machines, WUTONG)
    if failure := find_read_failure(machines[0], files, timeout=60):
        raise PromiseBroken(
            f"expected 100 files after the second upgrade, got {failure} with "
            f"{machines[0].describe_status()}; log: "
            f"{machines[0].read_log().splitlines()[-1][-120:]}"
        )
    return "expected 100 files after the second upgrade, got all"


run_scenario(upgrade_twice)
