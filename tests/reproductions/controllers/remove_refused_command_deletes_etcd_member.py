#!/usr/bin/python3
"""A `node remove` that is refused leaves the controller's etcd member in place.

Trigger: controller node0 and storage node node3 are down, and `node remove node0` is refused,
because unavailable groups need its disk. DeleteNode has already removed its etcd member. Controller
node1, which has no disk, is then lost. node0 and node3 return, so two of three controllers and all
disks run, but no quorum forms, even with `trust-disk`. --control leaves out the refused command.
"""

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
    run_in_parallel,
    run_scenario,
    poll_until,
    write_files,
)


def refuse_removal(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 5, disk_size="128M",
        machine_settings={1: ["has_disk=false", "is_controller=true"]},
    )
    files = write_files(machines, "shot", 20, 20 * KIB)
    run_in_parallel(Machine.kill_node, [machines[0], machines[3]])
    time.sleep(6)
    if not IS_CONTROL:
        result = machines[2].try_command("node", "remove", "node0")
        assert result.returncode == 1, f"node remove exited with {result.returncode}"
        print(result.stderr.strip())
    time.sleep(2)
    machines[1].kill_node()
    run_in_parallel(Machine.start_node, [machines[0], machines[3]])
    time.sleep(3)
    machines[0].try_command("node", "trust-disk")
    if not poll_until(lambda: machines[2].get_status().get("active_controller"), 45):
        raise PromiseBroken(
            f"expected an active controller within 45 s, got {machines[2].describe_status()}"
        )
    if failure := find_read_failure(machines[2], files, timeout=60):
        raise PromiseBroken(f"expected 20 files, got {failure}; {machines[2].describe_status()}")
    return "expected an active controller and 20 files, got both"


run_scenario(refuse_removal)
