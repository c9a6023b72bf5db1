#!/usr/bin/python3
"""A new controller votes, so that three controllers survive the loss of one.

Trigger: node0 restarts with is_controller = false, and stays a storage node. As `status` advises,
a further machine joins. node1 then crashes. The control retires node0 with `node remove` instead.
"""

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
    run_scenario,
    poll_until,
    write_files,
)


def replace_controller(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 4)
    files = write_files(machines, "shot", 8, 20 * KIB)
    machines[0].stop_node()
    if IS_CONTROL:
        machines[1].run_command("node", "remove", "node0")
    else:
        machines[0].set_config_key("is_controller", False)
        machines[0].start_node()
    machines[1].wait_for_copies()
    successor = Machine(root_directory, 4, WUTONG)
    successor.configure_node(machines[1].issue_token(), "is_controller=true")
    successor.start_node()
    successor.try_command("node", "wait", "--timeout", 45)
    status = successor.describe_status()
    machines[1].kill_node()
    poll_until(lambda: "NO_CONTROLLER" in successor.describe_status(), 8)
    if failure := find_read_failure(machines[3], files, 20):
        raise PromiseBroken(
            f"expected all files with one of three controllers down, got {failure}; "
            f"before the crash: {status}"
        )
    return "expected all files with one of three controllers down, got all files"


run_scenario(replace_controller)
