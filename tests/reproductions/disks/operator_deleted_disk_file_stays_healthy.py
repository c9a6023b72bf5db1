#!/usr/bin/python3
"""A disk file that is deleted under a running node keeps counting as a replica.

Trigger: node1's disk file is deleted by mistake. `disk add` of its path exits with 0, and `node
wait` returns. The same happens to node2 20 s later. Files are then closed, and the cluster is
shut down in order. The control restarts each node after the deletion, before `disk add`.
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
    write_files,
)


def delete_disk_files(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=5")
    for machine in machines[1:]:
        machine.disk_path.unlink()
        if IS_CONTROL:
            machine.stop_node()
            machine.start_node()
        time.sleep(20)
        if any(
            machine.try_command(*arguments).returncode != 0
            for arguments in (("disk", "add", machine.disk_path), ("node", "wait", "--timeout", 30))
        ):
            return "expected a new disk file or an error, got an error"
    files = write_files(machines, "shot", 200, 100 * KIB)
    run_in_parallel(Machine.stop_node, machines)
    run_in_parallel(Machine.start_node, machines)
    if failure := find_read_failure(machines[0], files, timeout=50):
        raise PromiseBroken(
            f"expected 200 files that were closed with health ok, got {failure} with "
            f"{machines[0].describe_status()}"
        )
    return "expected 200 files that were closed with health ok, got all"


run_scenario(delete_disk_files)
