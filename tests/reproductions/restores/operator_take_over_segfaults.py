#!/usr/bin/python3
"""After a takeover, a controller that has lost its data directory ends with SIGSEGV.

Trigger: two of three controllers lose their data_directory, and keep their data disks. The
operator follows "Lost majority": stops node2, which has old etcd data, takes over on node0, and
starts the other controllers 25 s later. The control takes over on node2.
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


def take_over_without_map(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=3")
    files = write_files(machines, "shot", 200, 100 * KIB)
    run_in_parallel(Machine.kill_node, machines[:2])
    machines[2].stop_node()
    for machine in machines[:2]:
        shutil.rmtree(machine.directory / "lib")
    successor = machines[2 if IS_CONTROL else 0]
    # A refusal on a controller without a map is correct too.
    if successor.try_command("node", "take-over", "--other-controllers-are-lost").returncode != 0:
        successor = machines[2]
        successor.run_command("node", "take-over", "--other-controllers-are-lost")
    successor.start_node()
    time.sleep(25)
    has_exited = not successor.is_node_running()
    run_in_parallel(
        lambda machine: machine.is_node_running() or machine.try_command("node", "start"), machines
    )
    failure = find_read_failure(successor, files, timeout=70)
    time.sleep(3)
    later_exits = [machine.name for machine in machines if not machine.is_node_running()]
    if has_exited or failure or later_exits:
        raise PromiseBroken(
            f"expected running nodes and 200 files, got has_exited={has_exited} for "
            f"{successor.name}, later exits of {later_exits} and {failure or 'all files'}"
        )
    return "expected running nodes and 200 files, got both"


run_scenario(take_over_without_map)
