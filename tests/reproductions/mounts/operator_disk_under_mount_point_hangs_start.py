#!/usr/bin/python3
"""A node whose disk file is under its mount point starts, never joins, and logs no error.

Trigger: `join --disk /farm/disk --mount /farm`. The control has the disk in another directory.
"""

from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    Machine,
    PromiseBroken,
    create_cluster,
    run_scenario,
)


def join_with_disk_on_mount(root_directory: Path) -> str:
    token = create_cluster(root_directory, 3)[0].issue_token()
    machine = Machine(root_directory, 3, WUTONG)
    if not IS_CONTROL:
        machine.disk_path = machine.mount / "disk"
    try:
        machine.configure_node(token)
        machine.start_node()
    except AssertionError as error:
        return f"expected a join or an error, got {error}"
    if (
        machine.try_command("node", "wait", "--timeout", 30).returncode != 0
        and machine.is_node_running()
    ):
        raise PromiseBroken(
            f"expected a join or an error, got neither within 30 s, and exit code "
            f"{machine.try_command('doctor', timeout=20).returncode} from 'timeout 20 "
            "wutong doctor'"
        )
    return "expected a join or an error, got one"


run_scenario(join_with_disk_on_mount)
