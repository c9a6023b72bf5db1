#!/usr/bin/python3
"""The runbook "Two histories" leaves the cluster without a quorum.

Trigger: after a takeover on node2, the two former controllers return with their own writes.
`status` lists them under MAP_DIVERGED, yet their members discard their data and vote in the new
etcd. Stopping, erasing and starting them, as the runbook says, thus ends its majority. The control
erases them before their return.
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
    poll_until,
    write_files,
)


def start_nodes(machines: list[Machine]) -> None:
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines)


def select_history(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 4, "stop_timeout_seconds=2", disk_size="128M")
    former, current, successor = machines[:2], machines[2:], machines[2]
    run_in_parallel(Machine.kill_node, current)
    time.sleep(6)
    run_in_parallel(Machine.stop_node, former)
    successor.run_command("node", "take-over", "--other-controllers-are-lost")
    start_nodes(current)
    time.sleep(33)  # The restore waits for the absent nodes.
    successor.run_command("accept-loss", "--delete-affected-files")
    files = write_files(current, "shot", 20, 20 * KIB)

    if not IS_CONTROL:
        start_nodes(former)
        assert poll_until(lambda: "MAP_DIVERGED" in successor.describe_status(), 30)
        time.sleep(10)
        run_in_parallel(Machine.stop_node, former)
    time.sleep(1)
    for machine in former:
        shutil.rmtree(machine.directory / "lib")
        machine.disk_path.unlink()
    start_nodes(former)
    if failure := find_read_failure(successor, files, timeout=45):
        raise PromiseBroken(f"expected 20 files, got {failure}, {successor.describe_status()}")
    return "expected 20 files, got all"


run_scenario(select_history, timeout=260)
