#!/usr/bin/python3
"""A takeover restores an old map over current disks, and closed files vanish with health ok.

Trigger: in a cluster of three, node0 is off while the others restart once and write. They then
crash and lose their data directories, but no data disk. The operator follows "Lost majority" on
node0. Its map lacks their incarnations, so their logs are never replayed. The control loses only
their etcd data.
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


def take_over_with_old_map(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=2")
    successor, *others = machines
    successor.stop_node()
    time.sleep(2)
    others[1].stop_node()
    others[1].start_node()
    others[1].try_command("node", "trust-disk")
    files = write_files(others, "shot", 100, 20 * KIB)

    run_in_parallel(Machine.kill_node, others)
    time.sleep(1)
    for machine in others:
        shutil.rmtree(machine.directory / ("lib/etcd" if IS_CONTROL else "lib"))
    successor.run_command("node", "take-over", "--other-controllers-are-lost")
    run_in_parallel(Machine.start_node, machines)
    successor.try_command("node", "wait", "--timeout", 50)
    if failure := find_read_failure(successor, files):
        check = successor.try_command("fsck", timeout=20)
        raise PromiseBroken(
            f"expected 100 closed files, got {failure}, {successor.describe_status()}, and fsck "
            f"exit code {check.returncode}"
        )
    return "expected 100 closed files, got all"


run_scenario(take_over_with_old_map)
