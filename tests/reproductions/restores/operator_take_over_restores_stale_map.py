#!/usr/bin/python3
"""A takeover restores an old map while running nodes have the latest one.

Trigger: node3 and node4 join while the controller node2 is down. The other two controllers then
lose their data directories, and the operator takes over on node2. In the control, node2 stops
after the joins.
"""

import shutil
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
    write_files,
)


def take_over_with_old_keyring(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3)
    successor = machines[2]
    if not IS_CONTROL:
        successor.stop_node()
    for index in (3, 4):
        machines.append(Machine(root_directory, index, WUTONG))
        machines[index].configure_node(machines[0].issue_token())
        machines[index].start_node()
    time.sleep(3)
    successor.stop_node()
    files = write_files(machines[3:], "shot", 200, 50 * KIB)
    time.sleep(3)
    run_in_parallel(Machine.kill_node, machines[:2])
    time.sleep(1)
    for machine in machines[:2]:
        shutil.rmtree(machine.directory / "lib")
    successor.run_command("node", "take-over", "--other-controllers-are-lost")
    successor.start_node()
    time.sleep(5)
    run_in_parallel(lambda machine: machine.try_command("node", "start"), machines[:2])
    if failure := find_read_failure(machines[3], files, timeout=80):
        node_names = [node["name"] for node in successor.get_status().get("nodes", [])]
        exited_names = [machine.name for machine in machines if not machine.is_node_running()]
        raise PromiseBroken(
            f"expected 200 files after the takeover, got {failure}, {successor.describe_status()}, "
            f"the nodes {node_names}, the exit of {exited_names}, and on node2 "
            f"{find_read_failure(successor, files, timeout=20) or 'all files'}"
        )
    return "expected 200 files after the takeover, got all"


run_scenario(take_over_with_old_keyring)
