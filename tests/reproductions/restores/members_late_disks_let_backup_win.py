#!/usr/bin/python3
"""Restored controllers serve their backup although running servers offer a later map.

The three controllers were drained after their backup, so two later servers store all data. After a
power loss, the controllers are restored. MayHaveData is false for a server whose disk cannot be
opened yet, so MapVerifier ignores its map, and the mounts serve the files of the backup.

Trigger: the disks of the two servers are missing at the start. If the read stalls, the script
restarts those nodes with their disks.
Control: those disks are present at the start.
"""

import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    Machine,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_in_parallel,
    run_scenario,
)


def run_shell_command(machines: list[Machine], command: str) -> None:
    for machine in machines:
        subprocess.run(command, shell=True, check=True, cwd=machine.directory)


def kill_nodes(machines: list[Machine]) -> None:
    run_in_parallel(Machine.kill_node, machines)
    time.sleep(1)


def check_restore(root_directory: Path) -> str:
    controllers = create_cluster(root_directory, 3)
    path = controllers[0].mount / "frame"
    assert call_with_timeout(lambda: path.write_text("old"), 20) == 3
    kill_nodes(controllers)
    run_shell_command(controllers, "mkdir backup && cp -a --sparse=always etc lib disks backup")
    run_in_parallel(Machine.start_node, controllers)
    run_in_parallel(Machine.wait_for_health, controllers)

    servers = [Machine(root_directory, index, WUTONG) for index in (3, 4)]
    for server in servers:
        server.configure_node(controllers[0].issue_token())
    run_in_parallel(Machine.start_node, servers)
    run_in_parallel(Machine.wait_for_health, servers)
    for controller in controllers:
        controller.run_command("node", "drain", controller.name, "--wait")
    assert call_with_timeout(lambda: path.write_text("new"), 20) == 3

    kill_nodes(controllers + servers)
    run_shell_command(controllers, "rm -r lib disks && mv backup/lib backup/disks .")
    if not IS_CONTROL:
        run_shell_command(servers, "mv disks late_disks")
    run_in_parallel(Machine.start_node, servers)
    run_in_parallel(Machine.start_node, controllers)
    contents = call_with_timeout(path.read_text, 15)
    status = controllers[0].describe_status()
    if isinstance(contents, TimeoutError):
        if not IS_CONTROL:
            kill_nodes(servers)
            run_shell_command(servers, "mv late_disks disks")
            run_in_parallel(Machine.start_node, servers)
        contents = call_with_timeout(path.read_text, 60)
        status = controllers[0].describe_status()
    assert not isinstance(contents, TimeoutError), f"the read has stalled; {status}"
    message = f"expected 'new', got {contents!r}; {status}"
    if contents != "new":
        raise PromiseBroken(message)
    return message


if __name__ == "__main__":
    run_scenario(check_restore)
