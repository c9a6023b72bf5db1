#!/usr/bin/python3
"""`disk add` and `disk remove` update the configuration file, so a restart keeps their effect.

Trigger: one machine adds four disks and removes four drained ones at the same time, as with
`xargs -P`. The control runs the same commands one after the other.
"""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import IS_CONTROL, Machine, PromiseBroken, create_cluster, run_scenario

ROUND_COUNT = 8


def list_online_paths(machine: Machine) -> list[str]:
    disks = json.loads(machine.run_command("disk", "list", "--json"))
    return sorted(
        Path(disk["path"]).name
        for disk in disks
        if disk["node"] == machine.name and disk["state"] == "up"
    )


def replace_disks(root_directory: Path) -> str:
    machine = create_cluster(root_directory, 3)[0]
    old_paths: list[Path] = []
    for round_index in range(ROUND_COUNT):
        new_paths = [machine.directory / f"disks/{round_index}-{index}" for index in range(4)]
        for path in old_paths:
            machine.run_command("disk", "drain", path)
        for path in old_paths:
            machine.run_command("disk", "drain", path, "--wait")
        commands = [("remove", path) for path in old_paths] + [("add", path) for path in new_paths]
        with ThreadPoolExecutor(1 if IS_CONTROL else len(commands)) as executor:
            list(executor.map(lambda command: machine.run_command("disk", *command), commands))
        config_text = machine.config_path.read_text()
        if any((str(path) in config_text) != (verb == "add") for verb, path in commands):
            expected_paths = list_online_paths(machine)
            machine.stop_node()
            machine.start_node()
            machine.try_command("node", "wait", "--timeout", 10)
            raise PromiseBroken(
                f"expected the disks {expected_paths} after a restart, "
                f"got {list_online_paths(machine)}"
            )
        old_paths = new_paths
    return "expected every change in the configuration file, got every change"


run_scenario(replace_disks)
