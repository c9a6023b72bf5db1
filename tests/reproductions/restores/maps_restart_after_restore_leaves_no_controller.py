#!/usr/bin/python3
"""Two controllers are restored from live backups, and the lost third cannot be removed.

Trigger: the backup of node1 copied etcd's database after its log, as `cp -a` can, and node2 is
lost. The two members form a quorum with different contents. A restart of both nodes ends the term,
and a new one needs a majority with equal contents, so no controller can run `node remove`.
Control: the backup copies the database and the log at the same time.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import search_path  # noqa: F401
from known_support import list_descendants
from operator_machines import (
    IS_CONTROL,
    Machine,
    PromiseBroken,
    create_cluster,
    run_in_parallel,
    run_scenario,
    poll_until,
)

DATABASE_PATH = "etcd/data/member/snap/db"
TERM_TIMEOUT_SECONDS = 8


@contextlib.contextmanager
def pause_machines(machines: list[Machine]) -> Iterator[None]:
    node_pids = [machine.get_process_id() for machine in machines]
    pids = [pid for node_pid in node_pids for pid in [node_pid, *list_descendants(node_pid)]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    yield
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def start_controllers(machines: list[Machine]) -> bool:
    """Returns whether a controller becomes active within TERM_TIMEOUT_SECONDS."""
    run_in_parallel(Machine.start_node, machines)
    time.sleep(1)
    run_in_parallel(lambda machine: machine.run_command("node", "trust-disk"), machines)
    return poll_until(
        lambda: machines[0].get_status().get("active_controller"), TERM_TIMEOUT_SECONDS
    )


def restore_two_controllers(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, disk_size="128M")
    restored_machines = machines[:2]
    time.sleep(2)
    with pause_machines(machines):
        for machine in restored_machines:
            subprocess.run(["cp", "-a", "lib", "backup"], check=True, cwd=machine.directory)
    time.sleep(2)
    if not IS_CONTROL:
        directory = machines[1].directory
        with pause_machines([machines[1]]):
            shutil.copy(directory / "lib" / DATABASE_PATH, directory / "backup" / DATABASE_PATH)
    run_in_parallel(Machine.kill_node, machines)
    time.sleep(1)
    for machine in restored_machines:
        subprocess.run("rm -r lib && mv backup lib", shell=True, check=True, cwd=machine.directory)

    assert start_controllers(restored_machines), "no controller is active after the restore"
    run_in_parallel(Machine.kill_node, restored_machines)
    time.sleep(1)
    expectation = f"expected an active controller within {TERM_TIMEOUT_SECONDS} s"
    if not start_controllers(restored_machines):
        raise PromiseBroken(f"{expectation}, got {machines[0].describe_status()}")
    return f"{expectation}, got one"


run_scenario(restore_two_controllers)
