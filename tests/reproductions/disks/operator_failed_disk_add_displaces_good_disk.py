#!/usr/bin/python3
"""A `disk add` that exits with 1 stays in effect, and its stale copy later displaces the good disk.

Trigger: `disk add` on node4 for an old copy of node3's disk fails after 30 s. node3 is later
stopped for 36 s, as in a reboot. The control leaves out `disk add`.
"""

import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    PromiseBroken,
    create_cluster,
    run_scenario,
    poll_until,
    write_files,
)


def add_copied_disk(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 5, disk_size="256M")
    owner, other = machines[3], machines[4]
    copy_path = other.disk_path.with_name("copy")
    owner.stop_node()
    subprocess.run(["cp", "--sparse=always", owner.disk_path, copy_path], check=True)
    owner.start_node()
    owner.wait_for_health()
    write_files(machines, "shot", 100, 100 * KIB)
    if not IS_CONTROL and other.try_command("disk", "add", copy_path).returncode == 0:
        return "expected no effect of a failed 'disk add', got a successful one"
    owner.stop_node()
    time.sleep(36)
    owner.start_node()
    if not poll_until(
        lambda: str(owner.disk_path) in owner.try_command("disk", "list").stdout, 40, 1
    ):
        raise PromiseBroken(
            f"expected node3's disk in 'disk list' after its reboot, got only the refused copy, "
            f"with {owner.describe_status()}"
        )
    return "expected node3's disk in 'disk list' after its reboot, got it"


run_scenario(add_copied_disk)
