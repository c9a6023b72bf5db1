#!/usr/bin/python3
"""`accept-loss` deletes every hard link of a file that lost its data, but lists only one.

Trigger: two nodes are lost, and each file has two names. In the control, each has one.
"""

import os
import re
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
    run_in_parallel,
    run_scenario,
)


def write_linked_files(machines: list[Machine]) -> list[str]:
    """node0 creates the inodes in its own groups; the nodes that will be lost write the data."""
    names = []
    for index in range(800):
        name, link_name = f"shot{index // 25}/frame.{index}", f"shot{index // 25}/published.{index}"
        (machines[0].mount / name).parent.mkdir(exist_ok=True)
        (machines[0].mount / name).touch()
        (machines[3 + index % 2].mount / name).write_bytes(os.urandom(400 * KIB))
        names.append(name)
        if not IS_CONTROL:
            os.link(machines[0].mount / name, machines[0].mount / link_name)
            names.append(link_name)
    return names


def lose_linked_files(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 5, machine_settings={1: ["has_disk=false"]})
    time.sleep(3)
    observer = machines[0]
    names = call_with_timeout(lambda: write_linked_files(machines), 90)
    assert isinstance(names, list), names
    observer.run_command("fsck")  # Writes every log home.
    run_in_parallel(Machine.kill_node, machines[3:])
    time.sleep(36)
    output = "".join(
        observer.run_command("accept-loss", flag)
        for flag in ("--dry-run", "--delete-affected-files")
    )
    listed_paths = set(re.findall(r'"/([^"]*)"', output))
    listed_directories = tuple(path for path in listed_paths if f"/{path}".endswith("/"))
    missing = call_with_timeout(
        lambda: [name for name in names if not os.path.exists(observer.mount / name)], 40
    )
    assert isinstance(missing, list) and missing, f"expected lost files, got {missing}"
    if unlisted := [
        name
        for name in missing
        if name not in listed_paths and not name.startswith(listed_directories)
    ]:
        raise PromiseBroken(
            f"expected all {len(missing)} deleted paths in the output, got {len(unlisted)} "
            f"unlisted ones, such as {unlisted[0]}"
        )
    return f"expected all {len(missing)} deleted paths in the output, got all"


run_scenario(lose_linked_files)
