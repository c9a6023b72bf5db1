#!/usr/bin/python3
"""The only etcd member is restored from a snapshot. Block versions go backwards, and nodes abort.

Trigger: in a cluster of two, node0 is rolled back whole, to a snapshot with the current epoch.
node1 keeps running, and health is ok again. Maps are compared by epoch alone, so the tick is that
of the snapshot, below the floors of the disks. Both nodes then restart in order. The control
restarts node0 without the rollback.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    write_files,
)


def take_snapshot(machine: Machine) -> None:
    """Copies the machine's disks while its processes are paused, as a hypervisor does."""
    process_ids = [
        int(path.parent.name)
        for path in Path("/proc").glob("[0-9]*/cmdline")
        if f"{machine.directory}/" in path.read_text()
    ]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    command = "mkdir snapshot && cp -a --sparse=always etc lib disks snapshot"
    subprocess.run(command, shell=True, check=True, cwd=machine.directory)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)


def roll_back_controller(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 2, "stop_timeout_seconds=2", "initial_storage_node_count=2"
    )
    first, second = machines
    scratch_files = write_files(machines, "scratch", 60, 20 * KIB)
    time.sleep(2)
    take_snapshot(first)
    snapshot_epoch = first.get_status()["epoch"]
    time.sleep(25)
    for name in scratch_files:
        assert call_with_timeout((first.mount / name).unlink, 10) is None
    time.sleep(25)  # The floors follow the deletions.
    files = write_files(machines, "before", 60, 20 * KIB)
    assert first.get_status()["epoch"] == snapshot_epoch, "the epoch has changed without a fault"

    first.kill_node()
    time.sleep(1)
    if not IS_CONTROL:
        command = "rm -r etc lib disks && mv snapshot/* ."
        subprocess.run(command, shell=True, check=True, cwd=first.directory)
    first.start_node()
    run_in_parallel(Machine.wait_for_health, machines)
    second.stop_node()
    first.stop_node()
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines)
    try:
        files |= write_files(machines, "after", 60, 20 * KIB, timeout=20)
        failure = find_read_failure(second, files, timeout=20)
    except AssertionError as error:
        failure = str(error)
    aborts = [
        line[27:] for m in machines for line in m.read_log().splitlines() if " critical " in line
    ]
    if failure or aborts:
        raise PromiseBroken(f"expected 120 files and no abort, got {failure}, and {aborts[:1]}")
    return "expected 120 files and no abort, got that"


run_scenario(roll_back_controller)
