#!/usr/bin/python3
"""System disks are restored from snapshots of one epoch, and the etcd members diverge.

Trigger: node2's snapshot is 2 s later than the others. All three members are trusted with their
data. node2's etcd starts slowly, so the others elect a leader that lacks entries which node2
has committed. --control takes all snapshots at the same time.
"""

import contextlib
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
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    poll_until,
    write_files,
)


def signal_processes(command_part: str, number: signal.Signals) -> bool:
    has_match = False
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if command_part in path.read_text():
                os.kill(int(path.parent.name), number)
                has_match = True
    return has_match


def run_shell_command(machines: list[Machine], command: str) -> None:
    run_in_parallel(
        lambda machine: subprocess.run(command, shell=True, check=True, cwd=machine.directory),
        machines,
    )


def restore_snapshots(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=2", disk_size="128M")
    files = write_files(machines, "shot", 20, 20 * KIB)
    time.sleep(3)
    signal_processes(f"{root_directory}/", signal.SIGSTOP)
    run_shell_command(machines[:2], "cp -a lib backup")
    if not IS_CONTROL:
        signal_processes(f"{root_directory}/", signal.SIGCONT)
        time.sleep(2)
        signal_processes(f"{root_directory}/", signal.SIGSTOP)
    run_shell_command(machines[2:], "cp -a lib backup")
    signal_processes(f"{root_directory}/", signal.SIGCONT)
    run_in_parallel(Machine.kill_node, machines)
    time.sleep(1)
    run_shell_command(machines, "rm -r lib && mv backup lib")

    log_size = len(machines[0].read_log())
    run_in_parallel(Machine.start_node, machines)
    etcd_directory = f"{machines[2].directory}/lib/etcd"
    assert poll_until(lambda: signal_processes(etcd_directory, signal.SIGSTOP), 10, interval=0.005)
    assert poll_until(lambda: "is voting" in machines[0].read_log()[log_size:], 20, interval=0.01)
    signal_processes(etcd_directory, signal.SIGCONT)
    for machine in machines:
        if machine.try_command("node", "wait", "--timeout", 25).returncode != 0:
            raise PromiseBroken(f"expected health ok within 25 s, got {machine.describe_status()}")
    if failure := find_read_failure(machines[0], files):
        raise PromiseBroken(f"expected 20 files, got {failure}")
    return "expected health ok and 20 files, got both"


run_scenario(restore_snapshots)
