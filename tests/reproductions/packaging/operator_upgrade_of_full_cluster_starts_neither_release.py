#!/usr/bin/python3
"""After a migration that lacks space, neither release starts, so the printed remedy cannot be used.

Trigger: a cluster of release 0.1.0 has 45,000 small files and full disks, and is upgraded as the
runbook says. A node then says "enlarge it, or free space with the previous version of Wutong".
The disks stand for block devices, so the operator starts the previous version. The control does
not fill the disks.
"""

import itertools
import os
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    MIB,
    WUTONG,
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    write_files,
)


def fill_disks(machines: list[Machine]) -> None:
    failure_count = 0
    for index, machine in enumerate(itertools.cycle(machines)):
        time.sleep(0.02)
        try:
            (machine.mount / f"large.{index}").write_bytes(os.urandom(MIB))
        except OSError:
            if (failure_count := failure_count + 1) == 6:
                return


def restart_with_program(machines: list[Machine], program: Path) -> list[str]:
    """Returns the error message of each node that has exited."""
    run_in_parallel(Machine.stop_node, machines)
    for machine in machines:
        machine.program = program
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines)
    time.sleep(5)
    return [
        f"{machine.name}: {machine.read_log().rpartition('wutong: ')[2].splitlines()[0][-130:]}"
        for machine in machines
        if not machine.is_node_running()
    ]


def upgrade_cluster(root_directory: Path) -> str:
    old_program = Path(os.environ["OLD_WUTONG"]).resolve()
    machines = create_cluster(
        root_directory, 3, "stop_timeout_seconds=3", program=old_program, disk_size="128M"
    )
    files = write_files(machines, "small", 45_000, 380, timeout=150, thread_count=24)
    sample = dict(list(files.items())[::50])
    if not IS_CONTROL:
        assert call_with_timeout(lambda: fill_disks(machines), 40) is None, "the disks did not fill"
    if new_errors := restart_with_program(machines, WUTONG):
        if old_errors := restart_with_program(machines, old_program):
            raise PromiseBroken(
                f"expected one release to start, got {new_errors}, and from 0.1.0 {old_errors}"
            )
    if failure := find_read_failure(machines[0], sample):
        raise PromiseBroken(f"expected readable files, got {failure}")
    return "expected one release to start, got that"


run_scenario(upgrade_cluster, timeout=230)
