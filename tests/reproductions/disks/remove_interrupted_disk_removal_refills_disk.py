#!/usr/bin/python3
"""An interrupted `disk remove` can be repeated, and the drained disk gets no replica meanwhile.

Trigger: the command is killed after the controller has deleted the disk's record, and before it
edits the configuration file; config.lock only widens that window. The node then restarts, and
attaches the path as a new disk that is not draining. --control kills no command.
"""

import fcntl
import os
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import IS_CONTROL, PromiseBroken, create_cluster, run_scenario


def interrupt_removal(root_directory: Path) -> str:
    machine = create_cluster(root_directory, 3, disk_size="128M")[0]
    machine.run_command("disk", "add", machine.directory / "disks/b")
    machine.run_command("disk", "drain", machine.disk_path, "--wait")
    if not IS_CONTROL:
        descriptor = os.open(machine.directory / "run/config.lock", os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        assert machine.try_command("disk", "remove", machine.disk_path, timeout=2).returncode == 124
        os.close(descriptor)
    machine.stop_node()
    machine.start_node()
    machine.wait_for_health()
    time.sleep(5)
    result = machine.try_command("disk", "remove", machine.disk_path)
    if result.returncode != 0:
        raise PromiseBroken(f"expected the drained disk's removal, got {result.stderr.strip()}")
    return "expected the drained disk's removal, got it"


run_scenario(interrupt_removal)
