#!/usr/bin/python3
"""`accept-loss` stops with ENOSPC after the repair has filled the disks; intact files stay
unreachable.

Trigger: two of four disks of a cluster that is 60% full are lost, and backfill_delay_seconds
passes before the operator accepts the loss. The control is 15% full.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    Machine,
    PromiseBroken,
    create_cluster,
    run_in_parallel,
    run_scenario,
    write_files,
)


def accept_loss_after_repair(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory,
        5,
        "backfill_delay_seconds=5",
        disk_size="256M",
        machine_settings={0: ["has_disk=false"]},
    )
    observer = machines[0]
    time.sleep(3)
    for index in range(20):
        write_files(
            machines[1:], f"shot{index}", 280, (12 if IS_CONTROL else 48) * KIB, thread_count=8
        )
    observer.run_command("fsck")
    run_in_parallel(Machine.kill_node, machines[3:])
    time.sleep(30)
    result = observer.try_command("accept-loss", "--delete-affected-files")
    check = observer.try_command("fsck", timeout=30)
    if result.returncode != 0 or check.returncode != 0:
        raise PromiseBroken(
            f"expected a clean file system, got {result.stderr.strip()!r} from accept-loss, "
            f"and {check.stderr.strip()!r} from fsck"
        )
    return "expected a clean file system, got one"


run_scenario(accept_loss_after_repair)
