#!/usr/bin/python3
"""Once `wutong node wait` has succeeded, any one machine can stop without a loss or a stall.

Trigger: in a cluster of three, another machine is killed as soon as the command returns: after the
installation, a crash, the loss of a data directory, and the loss of a data disk. The control kills
none.
"""

import shutil
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_scenario,
    write_files,
)

DAMAGES = {
    "crash": lambda machine: None,
    "lost data directory": lambda machine: shutil.rmtree(machine.directory / "lib"),
    "lost data disk": lambda machine: machine.disk_path.unlink(),
    "last crash": lambda machine: None,
}


def stop_each_machine(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=2")
    files = {}
    for index, (name, apply_damage) in enumerate(DAMAGES.items()):
        victim = machines[index % len(machines)]
        survivors = [machine for machine in machines if machine is not victim]
        if not IS_CONTROL:
            victim.kill_node()
        files |= write_files(survivors, f"shot{index}", 40, 100 * KIB, timeout=30)
        for survivor in survivors:
            if failure := find_read_failure(survivor, files):
                raise PromiseBroken(f"expected every file without {victim.name}, got {failure}")
        if not IS_CONTROL:
            print(f"{victim.name}: {name}")
            time.sleep(1)  # Its etcd member exits.
            apply_damage(victim)
            victim.start_node()
        if (
            not victim.disk_path.exists()
            and victim.try_command("node", "wait", "--timeout", 8).returncode != 0
        ):
            victim.run_command("disk", "add", victim.disk_path)
        victim.wait_for_health()
    return f"expected {len(files)} files, got all"


run_scenario(stop_each_machine)
