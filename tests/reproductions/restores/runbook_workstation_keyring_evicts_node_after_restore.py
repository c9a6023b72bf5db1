#!/usr/bin/python3
"""After a restore, a workstation keeps its later keyring, and a new storage node stays evicted.

Trigger: two machines join after a backup. Every server is restored from it, and the stopped
workstation's `map` is deleted, as docs/membership.md says. The workstation ignores the restored
cluster's keyrings, whose versions are lower, so it cannot connect to the next node that joins.
The control omits the two joins.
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
    call_with_timeout,
    create_cluster,
    run_scenario,
    run_while_stopped,
)


def join_machine(controller: Machine, index: int, *settings: str) -> Machine:
    machine = Machine(controller.directory.parent, index, controller.program)
    machine.configure_node(controller.issue_token(), *settings)
    machine.start_node()
    return machine


def restore_cluster(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 4, "stop_timeout_seconds=2", machine_settings={3: ["has_disk=false"]}
    )
    servers, workstation = machines[:3], machines[3]
    run_while_stopped(servers, "mkdir backup && cp -a --sparse=always etc lib disks backup")
    workstation.wait_for_health()
    for index in () if IS_CONTROL else (4, 5):
        later_machine = join_machine(servers[0], index, "has_disk=false")
        later_machine.wait_for_health()
        later_machine.stop_node()
    workstation.stop_node()
    shutil.rmtree(workstation.directory / "lib/map")
    run_while_stopped(servers, "rm -r etc lib disks && mv backup/* .")
    workstation.start_node()
    workstation.wait_for_health()

    new_server = join_machine(servers[0], 6)
    new_server.try_command("node", "wait", "--timeout", 5)
    call_with_timeout(lambda: (new_server.mount / "frame").write_bytes(bytes(20 * KIB)), 10)
    call_with_timeout((workstation.mount / "frame").stat, 10)
    time.sleep(6)
    result = new_server.try_command("node", "wait", "--timeout", 20)
    message = f"expected the new storage node to stay up, got {servers[0].describe_status()}"
    if result.returncode != 0:
        raise PromiseBroken(f"{message}, and {new_server.read_log().splitlines()[-1][27:]!r}")
    return message


run_scenario(restore_cluster)
