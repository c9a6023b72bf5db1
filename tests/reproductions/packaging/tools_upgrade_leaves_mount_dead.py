#!/usr/bin/python3
"""After an upgrade from 0.2.0, a node whose root has a bind mount leaves its own mount dead.

Trigger: the node was mounted with `wutong mount`, as fstab does, and farm is bound at
srv/export. With --rename, there is no upgrade and no bind mount; the mount point's parent is
renamed instead.
Control: neither. PREVIOUS_WUTONG may name a build of 0.2.0. In any case the node starts without
the record of its mount point, which that release does not write.
"""

import os
import subprocess
import sys
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
)

PREVIOUS_WUTONG = Path(os.environ.get("PREVIOUS_WUTONG", WUTONG))
RENAMES_PARENT = "--rename" in sys.argv


def check_restart(root_directory: Path) -> str:
    machine = create_cluster(
        root_directory,
        3,
        has_mount_point=False,
        program=WUTONG if RENAMES_PARENT else PREVIOUS_WUTONG,
    )[2]
    mount_point = root_directory / "mnt/farm"
    machine.run_command("mount", mount_point)
    assert call_with_timeout((mount_point / "frame").touch, 20) is None
    if RENAMES_PARENT and not IS_CONTROL:
        mount_point = mount_point.parent.rename(root_directory / "studio") / "farm"
    elif not IS_CONTROL:
        subprocess.run(
            ["mount", "--mkdir", "--bind", mount_point, root_directory / "srv/export"],
            check=True,
            timeout=20,
        )
    machine.program = WUTONG
    machine.stop_node()
    if not RENAMES_PARENT:
        (machine.directory / "run/mount-point").unlink(missing_ok=PREVIOUS_WUTONG != WUTONG)
    machine.start_node()
    machine.wait_for_health()
    names = call_with_timeout(lambda: os.listdir(mount_point), 20)
    message = f"expected ['frame'] after a successful node start and node wait, got {names!r}"
    if names != ["frame"]:
        raise PromiseBroken(message)
    return message


run_scenario(check_restart, timeout=100)
