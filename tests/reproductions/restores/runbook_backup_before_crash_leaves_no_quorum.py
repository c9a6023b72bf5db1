#!/usr/bin/python3
"""Two restored system disks leave no quorum if one of their nodes has crashed since the backup.

A crashed controller rejoins etcd under a new member id. Its restored data has the removed id, but
its later epoch selects it for the first quorum, and etcd exits at each start. The other restored
member has a valid id, but is never selected.

Trigger: node1 crashes and restarts between the backup and the restore of node0 and node1.
Control: it does not crash then.
"""

import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    IS_VERBOSE,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    write_files,
)


def check_restore(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3)
    restored_machines = machines[:2]
    for machine in restored_machines:
        machine.stop_node()
        subprocess.run(
            "mkdir backup && cp -a etc lib backup", shell=True, check=True, cwd=machine.directory
        )
        machine.start_node()
        machine.wait_for_health()
    if not IS_CONTROL:
        machines[1].kill_node()
        machines[1].start_node()
        machines[1].wait_for_health()
    files = write_files(machines, "frames", 12, 20_000)
    time.sleep(2)

    run_in_parallel(Machine.kill_node, machines)
    time.sleep(1)
    for machine in restored_machines:
        subprocess.run(
            "rm -r etc lib && mv backup/* .", shell=True, check=True, cwd=machine.directory
        )
    run_in_parallel(Machine.start_node, machines)
    expectation = "expected a working cluster after the nodes' start"
    if machines[2].try_command("node", "wait", "--timeout", 40).returncode != 0:
        if IS_VERBOSE:
            machines[2].try_command("status")
            machines[1].try_command("status")
        raise PromiseBroken(f"{expectation}, got {machines[2].describe_status()} after 40 s")
    if failure := find_read_failure(machines[2], files):
        raise PromiseBroken(f"{expectation}, got {failure}")
    return f"{expectation}, got one"


if __name__ == "__main__":
    run_scenario(check_restore)
