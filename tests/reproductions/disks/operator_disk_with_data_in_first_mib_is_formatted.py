#!/usr/bin/python3
"""'disk add' formats a disk that has foreign data in its first and last MiB.

Trigger: only the first and last 256 KiB are zero. In the control, the data starts at 64 KiB.
"""

import os
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import IS_CONTROL, KIB, MIB, PromiseBroken, create_cluster, run_scenario


def add_foreign_disk(root_directory: Path) -> str:
    machine = create_cluster(root_directory, 3)[0]
    padding = bytes((64 if IS_CONTROL else 256) * KIB)
    contents = padding + os.urandom(64 * MIB - 2 * len(padding)) + padding
    disk_path = root_directory / "foreign.img"
    disk_path.write_bytes(contents)
    exit_code = machine.try_command("disk", "add", disk_path).returncode
    if disk_path.read_bytes() != contents:
        raise PromiseBroken(
            f"expected a refused and unchanged disk, got exit code {exit_code} and a formatted one"
        )
    return f"expected a refused and unchanged disk, got exit code {exit_code} and no change"


run_scenario(add_foreign_disk)
