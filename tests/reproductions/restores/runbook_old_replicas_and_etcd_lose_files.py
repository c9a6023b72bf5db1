#!/usr/bin/python3
"""Two old data disks are merged under a later map, and closed files vanish with health ok.

Trigger: node0 and node1 are restored whole from a backup, and node2 loses its etcd data, which had
the only current write counters. The control keeps that data.
"""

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
    run_while_stopped,
    write_files,
)


def restore_two_machines(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=1", disk_size="128M")
    *restored, current = machines
    run_while_stopped(machines, "mkdir backup && cp -a lib disks backup")
    files = write_files(machines, "shot", 100, 20 * KIB)
    run_in_parallel(Machine.kill_node, machines)
    time.sleep(1)
    for machine in restored:
        command = "rm -r lib disks && mv backup/* ."
        subprocess.run(command, shell=True, cwd=machine.directory, check=True)
    if not IS_CONTROL:
        subprocess.run(["rm", "-r", current.directory / "lib/etcd"], check=True)
    run_in_parallel(Machine.start_node, machines)
    if current.try_command("node", "wait", "--timeout", 50).returncode != 0:
        return f"expected 100 files or a health other than ok, got {current.describe_status()}"
    if failure := find_read_failure(current, files):
        raise PromiseBroken(f"expected 100 files, got {failure}, {current.describe_status()}")
    return "expected 100 files, got all"


run_scenario(restore_two_machines)
