#!/usr/bin/python3
"""Once `wutong node wait` has succeeded, any one machine can stop without a loss or a stall.

Trigger: in a cluster of three, another machine is killed as soon as the command returns: after the
installation, a crash, and the loss of a data directory. The control kills none.
"""

import shutil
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
    "last crash": lambda machine: None,
}


def stop_each_machine(root_directory: Path, damages=DAMAGES) -> str:
    machines = create_cluster(root_directory, 3, "backfill_delay_seconds=1")
    files = {}
    for index, (name, apply_damage) in enumerate(damages.items()):
        victim = machines[index % len(machines)]
        survivors = [machine for machine in machines if machine is not victim]
        if not IS_CONTROL:
            victim.kill_node()
        try:
            files |= write_files(survivors, f"shot{index}", 40, 100 * KIB, timeout=30)
        except AssertionError as error:
            raise PromiseBroken(f"expected writes without {victim.name}, got: {error}") from error
        for survivor in survivors:
            if failure := find_read_failure(survivor, files):
                raise PromiseBroken(f"expected every file without {victim.name}, got {failure}")
        if not IS_CONTROL:
            print(f"{victim.name}: {name}")
            if survivors[0].try_command("node", "wait", "--timeout", 6).returncode == 0:
                raise PromiseBroken(f"expected 'node wait' to wait for {victim.name}, got success")
            apply_damage(victim)
            victim.start_node()
        if (
            not victim.disk_path.exists()
            and victim.try_command("node", "wait", "--timeout", 8).returncode != 0
        ):
            victim.run_command("disk", "add", victim.disk_path)
        victim.wait_for_health()
    return f"expected {len(files)} files, got all"


if __name__ == "__main__":
    run_scenario(stop_each_machine)
