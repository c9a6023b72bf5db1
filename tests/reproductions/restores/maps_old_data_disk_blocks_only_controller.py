#!/usr/bin/python3
"""An old data disk keeps the only controller from voting, although its etcd data is current.

Trigger: node0 takes over, and the two lost controllers are removed. Its data disk is then restored
from an earlier copy, whose map names those controllers. MayStoreHaveGrown waits for them, because
it does not compare that map's epoch with the system disk's. --control leaves the disk as it is.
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
    poll_until,
    write_files,
)


def restore_data_disk(root_directory: Path) -> str:
    settings = ["has_disk=false", "is_controller=true"]
    machines = create_cluster(
        root_directory, 5, "stop_timeout_seconds=2", disk_size="128M",
        machine_settings={1: settings, 2: settings},
    )
    controller = machines[0]
    files = write_files(machines, "shot", 20, 20 * KIB)
    run_while_stopped([controller], "cp -a --sparse=always disks backup")
    run_in_parallel(Machine.kill_node, machines[:3])
    time.sleep(1)
    controller.run_command("node", "take-over", "--other-controllers-are-lost")
    controller.start_node()
    for name in ("node1", "node2"):
        assert poll_until(
            lambda: controller.try_command("node", "remove", name).returncode == 0, 60
        ), f"{name} was not removed within 60 s"
    controller.wait_for_health()

    controller.stop_node()
    time.sleep(1)
    if not IS_CONTROL:
        command = "rm -r disks && mv backup disks"
        subprocess.run(command, shell=True, check=True, cwd=controller.directory)
    controller.start_node()
    if controller.try_command("node", "wait", "--timeout", 25).returncode != 0:
        raise PromiseBroken(f"expected health ok within 25 s, got {controller.describe_status()}")
    if failure := find_read_failure(controller, files):
        raise PromiseBroken(f"expected 20 files, got {failure}")
    return "expected health ok and 20 files, got both"


run_scenario(restore_data_disk)
