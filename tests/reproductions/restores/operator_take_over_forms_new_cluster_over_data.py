#!/usr/bin/python3
"""A takeover forms a new cluster on disks that hold data, and refuses the nodes that have the map.

Trigger: three of five controllers lose their data_directory. Every data disk is intact, and
node3 and node4 have the map. The operator follows "Lost majority": stops node3 and node4, which
have old etcd data, starts the others beforehand, takes over on node0, and starts node3 and node4
8 s later. The control takes over on node3, and starts all others 8 s later.
"""

import shutil
import time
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
    write_files,
)

TAKE_OVER = ("node", "take-over", "--other-controllers-are-lost")


def start_nodes(machines: list[Machine]) -> None:
    run_in_parallel(
        lambda machine: machine.is_node_running() or machine.try_command("node", "start"), machines
    )


def recover_lost_majority(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 5, "stop_timeout_seconds=3", "is_controller=true")
    files = write_files(machines, "shot", 200, 100 * KIB)
    run_in_parallel(Machine.stop_node, machines)
    for machine in machines[:3]:
        shutil.rmtree(machine.directory / "lib")
    if not IS_CONTROL:
        start_nodes(machines[1:3])
    successor = machines[0]
    # A refusal on a controller without a map is correct too.
    if IS_CONTROL or successor.try_command(*TAKE_OVER).returncode != 0:
        successor = machines[3]
        successor.run_command(*TAKE_OVER)
    start_nodes([successor])
    time.sleep(8)
    start_nodes(machines)
    if failure := find_read_failure(machines[3], files, timeout=100):
        exits = {
            machine.name: machine.read_log().splitlines()[-1][-90:]
            for machine in machines
            if not machine.is_node_running()
        }
        raise PromiseBroken(
            f"expected 200 closed files after the takeover, got on node3 {failure}; on node0 "
            f"{find_read_failure(machines[0], files, timeout=15)}; exits {exits}"
        )
    return "expected 200 closed files after the takeover, got all"


run_scenario(recover_lost_majority)
