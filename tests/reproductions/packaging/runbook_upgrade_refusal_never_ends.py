#!/usr/bin/python3
"""The upgrade from 0.1 is refused indefinitely, after the cause of the refusal is gone.

Trigger: one node still runs 0.1.0 while the others are upgraded, so they exit and name it. Each is
restarted after 1 s, as wutong.service does. The operator then upgrades the named node too. A node
repeats any refusal that it hears for 2 s, so restarted nodes keep passing the old one to each
other. The control stops every node first.
"""

import os
import subprocess
import threading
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


def run_as_service(machine: Machine) -> None:
    """Has the effect of Restart=on-failure, RestartSec=1 and StartLimitIntervalSec=0."""
    command = [WUTONG, "node", "run", "--config", machine.config_path]
    with (machine.directory / "run/log").open("a") as log:
        while subprocess.run(command, stdout=log, stderr=log).returncode != 0:
            time.sleep(1)


def start_new_release(machine: Machine) -> None:
    machine.program = WUTONG
    threading.Thread(target=run_as_service, args=(machine,), daemon=True).start()


def upgrade_cluster(root_directory: Path) -> str:
    old_program = Path(os.environ["OLD_WUTONG"]).resolve()
    machines = create_cluster(
        root_directory, 5, "stop_timeout_seconds=2", program=old_program, disk_size="128M"
    )
    files = write_files(machines, "shot", 20, 20 * KIB)
    *others, late = machines
    run_in_parallel(Machine.stop_node, machines if IS_CONTROL else others)
    for machine in others:
        start_new_release(machine)
        time.sleep(0.8)
    time.sleep(3)
    late.stop_node()
    start_new_release(late)

    result = machines[0].try_command("node", "wait", "--timeout", 60)
    if result.returncode != 0:
        exits = [line for line in late.read_log().splitlines() if "has not begun" in line]
        raise PromiseBroken(
            "expected health ok 60 s after the last node of 0.1.0 has stopped, got "
            f"{len(exits)} exits of that node with {exits[-1:]}"
        )
    if failure := find_read_failure(machines[0], files):
        raise PromiseBroken(f"expected 20 files, got {failure}")
    return "expected health ok and 20 files, got both"


run_scenario(upgrade_cluster)
