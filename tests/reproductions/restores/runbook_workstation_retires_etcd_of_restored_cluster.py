#!/usr/bin/python3
"""A workstation without a disk makes the controllers of a running cluster discard their etcd data.

Trigger: a takeover is tried, and then every server is restored from one earlier backup. When that
cluster is healthy, a workstation starts with its saved map, which docs/membership.md says is
ignored. The control omits the takeover.
"""

import shutil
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
    run_while_stopped,
    write_files,
)


def restore_cluster(root_directory: Path) -> str:
    machines = create_cluster(
        root_directory, 4, "stop_timeout_seconds=2", machine_settings={3: ["has_disk=false"]}
    )
    servers, workstation = machines[:3], machines[3]
    run_while_stopped(servers, "mkdir backup && cp -a --sparse=always etc lib disks backup")
    if not IS_CONTROL:
        run_in_parallel(Machine.kill_node, servers)
        time.sleep(1)
        for server in servers[1:]:
            shutil.rmtree(server.directory / "lib/etcd")
        servers[0].run_command("node", "take-over", "--other-controllers-are-lost")
        run_in_parallel(Machine.start_node, servers)
    run_in_parallel(Machine.wait_for_health, machines)
    time.sleep(2)
    workstation.stop_node()
    run_while_stopped(servers, "rm -r etc lib disks && mv backup/* .")
    files = write_files(servers, "shot", 20, KIB)

    workstation.try_command("node", "start")
    time.sleep(10)
    workstation.try_command("node", "stop")
    failure = find_read_failure(servers[0], files, timeout=20)
    names = [s.name for s in servers if (s.directory / "lib/etcd/data-before-takeover").exists()]
    if failure or names:
        raise PromiseBroken(
            f"expected a working cluster, got {servers[0].describe_status()}, reads with "
            f"{failure}, and discarded etcd data on {names}"
        )
    return "expected a working cluster, got one"


run_scenario(restore_cluster)
