#!/usr/bin/python3
"""All servers return to a backup, and a workstation's later map makes every group lost.

Trigger: the workstation keeps running, and node3 boots 45 s after the other servers.
The control starts all four servers together.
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


def restore_servers(root_directory: Path) -> str:
    *servers, workstation = create_cluster(
        root_directory,
        5,
        "stop_timeout_seconds=1",
        machine_settings={4: ["has_disk=false", "is_controller=false"]},
        disk_size="128M",
    )
    files = write_files(servers, "shot", 20, 20 * KIB)
    run_while_stopped(servers, "mkdir backup && cp -a lib disks backup")
    write_files([*servers, workstation], "later", 20, 20 * KIB)
    # Any epoch copies the write counters into the map, and one follows every 10 minutes.
    time.sleep(2)
    workstation.stop_node()
    workstation.start_node()
    workstation.wait_for_health()

    run_in_parallel(Machine.kill_node, servers)
    time.sleep(1)
    for server in servers:
        command = "rm -r lib disks && mv backup/* ."
        subprocess.run(command, shell=True, cwd=server.directory, check=True)
    run_in_parallel(Machine.start_node, servers if IS_CONTROL else servers[:3])
    if not IS_CONTROL:
        time.sleep(45)
        servers[3].start_node()
    servers[0].try_command("node", "wait", "--timeout", 25)
    if failure := find_read_failure(servers[0], files, 10):
        raise PromiseBroken(
            f"expected the backup's 20 files, got {failure}; {servers[0].describe_status()}"
        )
    return f"expected the backup's 20 files, got all; {servers[0].describe_status()}"


run_scenario(restore_servers)
