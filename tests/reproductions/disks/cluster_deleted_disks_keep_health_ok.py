#!/usr/bin/python3
"""'node wait' returns only when every group has all its copies.

Trigger: in a cluster of two racks, the disk files of the running nodes are deleted. After 'node
wait', the cluster is shut down and started. --control deletes nothing.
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
    domains = {index: [f"failure_domain=rack{index % 2}"] for index in range(4)}
    machines = create_cluster(root_directory, 4, "stop_timeout_seconds=3", machine_settings=domains)
    files = write_files(machines, "shot", 100, 100 * KIB)
    if not IS_CONTROL:
        for machine in machines:
            machine.disk_path.unlink()
    time.sleep(20)
    status = machines[0].describe_status()
    print(machines[0].get_status()["warnings"], machines[0].run_command("disk", "list"), sep="\n")
    if machines[0].try_command("node", "wait", "--timeout", 10).returncode != 0:
        return f"expected 'node wait' to fail, got that, with {status}"
    run_in_parallel(Machine.stop_node, machines)
    run_in_parallel(Machine.start_node, machines)
    if failure := find_read_failure(machines[0], files):
        raise PromiseBroken(f"expected 100 files after {status} and a restart, got {failure}")
    return "expected 100 files after a restart, got all"


run_scenario(delete_disk_files)
