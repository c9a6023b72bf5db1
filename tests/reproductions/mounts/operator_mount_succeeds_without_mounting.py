#!/usr/bin/python3
"""`wutong mount` exits with 0 and mounts nothing, so closed files go to the local directory.

Trigger: `umount` and then `wutong mount`, while something else keeps the FUSE connection open:
first a process whose working directory is on the mount (`umount --lazy`), then a bind mount
(plain `umount`). The control has neither.
"""

import os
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
    run_scenario,
    write_files,
)


def remount_and_write(writer: Machine, reader: Machine, *umount_options: str) -> str | None:
    subprocess.run(["umount", *umount_options, writer.mount], check=True, timeout=20)
    time.sleep(1)
    if writer.try_command("mount", writer.mount).returncode != 0:
        return None
    failure = find_read_failure(reader, write_files([writer], writer.name, 4, 64 * KIB))
    return (
        failure
        and f"{' '.join(['umount', *umount_options])}: "
        f"ismount={os.path.ismount(writer.mount)}, {failure}"
    )


def remount_nodes(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3)
    if not IS_CONTROL:
        subprocess.Popen(["sleep", "200"], cwd=machines[1].mount)
        subprocess.run(
            ["mount", "--mkdir", "--bind", machines[2].mount, root_directory / "volume"],
            check=True,
            timeout=20,
        )
    failures = [
        remount_and_write(machines[1], machines[0], "--lazy"),
        remount_and_write(machines[2], machines[0]),
    ]
    if any(failures):
        raise PromiseBroken(
            f"expected a mount or an error from 'wutong mount', got exit code 0 and {failures}"
        )
    return "expected a mount or an error from 'wutong mount', got that"


run_scenario(remount_nodes)
