#!/usr/bin/python3
"""An upgrade from 0.1 converts two nodes, refuses the rest, and then neither release starts.

Trigger: node5 is switched off. The other nodes are started with the new release, the controllers
last. `wutong status` names node5 as awaited, so the operator switches it on. It boots with 0.1.0,
and the controllers exit with "release 0.1 still starts", but node3 and node4 have migrated. The
operator upgrades node5 and restarts every node. The controllers then wait indefinitely for node3
and node4, which no longer answer the barrier. The control upgrades node5 before its first start.
"""

import os
import time
from pathlib import Path

import search_path  # noqa: F401
from forced_stop import get_forced_stop_arguments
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


def start_nodes(machines: list[Machine]) -> None:
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines)


def upgrade_cluster(root_directory: Path) -> str:
    old_program = Path(os.environ["OLD_WUTONG"]).resolve()
    machines = create_cluster(
        root_directory, 6, "stop_timeout_seconds=2", program=old_program, disk_size="128M"
    )
    files = write_files(machines, "shot", 20, 20 * KIB)
    controllers, storage_nodes, late = machines[:3], machines[3:5], machines[5]
    run_in_parallel(Machine.stop_node, machines)
    for machine in machines if IS_CONTROL else machines[:5]:
        machine.program = WUTONG
    start_nodes(storage_nodes)
    time.sleep(20)
    start_nodes(controllers)
    time.sleep(3)
    print(controllers[0].try_command("status").stderr.strip())
    start_nodes([late])
    time.sleep(4)
    print(controllers[0].read_log().splitlines()[-1])

    run_in_parallel(
        lambda machine: machine.try_command(*get_forced_stop_arguments(machine.program)), machines
    )
    late.program = WUTONG
    start_nodes(machines)
    if controllers[0].try_command("node", "wait", "--timeout", 60).returncode != 0:
        migrated_names = [m.name for m in machines if "migrated disk" in m.read_log()]
        message = controllers[0].try_command("status").stderr.strip()
        storage_nodes[0].try_command("node", "stop")
        storage_nodes[0].program = old_program
        old_exit_code = storage_nodes[0].try_command("node", "start").returncode
        raise PromiseBroken(
            f"expected health ok with every node upgraded, got migrated disks on {migrated_names} "
            f"only, {message!r}, and exit code {old_exit_code} from 0.1.0 on node3"
        )
    if failure := find_read_failure(machines[0], files):
        raise PromiseBroken(f"expected 20 files, got {failure}")
    return "expected health ok and 20 files, got both"


run_scenario(upgrade_cluster)
