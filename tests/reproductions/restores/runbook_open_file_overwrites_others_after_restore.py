#!/usr/bin/python3
"""After a restore, a workstation's open descriptors write into other users' closed files.

Trigger: every server is restored from one consistent backup, and the workstation's `map` is
deleted, as docs/membership.md says. Its node keeps running, and a program keeps files open that it
created after the backup. The restored cluster issues their inode numbers again. The control
restarts the servers without the restore.
"""

import os
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    find_read_failure,
    run_scenario,
    run_while_stopped,
    write_files,
)


def append_line(descriptor: int) -> None:
    os.write(descriptor, b"log line\n")
    os.fsync(descriptor)


def restore_cluster(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 4, "stop_timeout_seconds=2", machine_settings={3: ["has_disk=false"]}
    )
    servers, workstation = machines[:3], machines[3]
    run_while_stopped(servers, "mkdir backup && cp -a --sparse=always etc lib disks backup")
    workstation.wait_for_health()
    descriptors = [
        os.open(workstation.mount / name, os.O_WRONLY | os.O_APPEND)
        for name in write_files(machines, "logs", 40, KIB)
    ]
    restore = f"rm -r etc lib disks && mv backup/* . && rm -f {workstation.directory}/lib/map/*"
    run_while_stopped(servers, "true" if IS_CONTROL else restore)
    workstation.restart_if_node_exits(15)
    workstation.wait_for_health()

    frames = write_files(machines, "shot", 400, KIB)
    assert find_read_failure(servers[0], frames) is None, "frames are wrong before the appends"
    for descriptor in descriptors:
        call_with_timeout(lambda: append_line(descriptor), 10)  # An error is correct too.
    if failure := find_read_failure(servers[0], frames):
        raise PromiseBroken(
            f"expected 400 unchanged frames, got {failure}, and {servers[0].describe_status()}"
        )
    return "expected 400 unchanged frames, got all"


run_scenario(restore_cluster)
