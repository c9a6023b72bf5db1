#!/usr/bin/python3
"""A disk whose `disk add` was interrupted receives replicas, and is dropped at the next start.

Trigger: on two machines, `disk add` gets SIGTERM while the node writes the new disk file. The
disks come up, and `status` and `doctor` report nothing. The cluster is then shut down and
started. The control lets the commands finish.
"""

import os
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    WUTONG,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    poll_until,
    write_files,
)


def interrupt_disk_add(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 3, "stop_timeout_seconds=3", "disk_prewrite_size=1G", disk_size="128M"
    )
    for machine in machines[1:]:
        disk_directory = machine.disk_path.parent
        command = subprocess.Popen(
            [
                WUTONG,
                "disk",
                "add",
                disk_directory / "b",
                "--size",
                "384M",
                "--config",
                machine.config_path,
            ]
        )
        assert poll_until(lambda: len(os.listdir(disk_directory)) > 1, 20, interval=0.001), (
            "no new disk file"
        )
        if not IS_CONTROL:
            command.terminate()
        command.wait(60)
    time.sleep(10)
    files = write_files(machines, "shot", 200, 100 * KIB)
    status_before = machines[0].describe_status()
    run_in_parallel(Machine.stop_node, machines)
    run_in_parallel(Machine.start_node, machines)
    if failure := find_read_failure(machines[0], files, timeout=60):
        raise PromiseBroken(
            f"expected 200 files after a shutdown with {status_before}, got {failure} "
            f"with {machines[0].describe_status()}"
        )
    return "expected 200 files after a shutdown, got all"


run_scenario(interrupt_disk_add)
