#!/usr/bin/python3
"""The only member of a takeover's etcd starts again after a power loss.

Trigger: node0 takes over, and crashes once it has joined. The former controllers then boot first,
with the data of the former etcd. The control boots node0 first.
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


def crash_after_takeover(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=1")
    successor, *others = machines
    files = write_files(machines, "shot", 20, 20 * KIB)
    run_in_parallel(Machine.kill_node, machines)
    successor.run_command("node", "take-over", "--other-controllers-are-lost")
    log_offset = len(successor.read_log())
    successor.start_node()
    assert poll_until(lambda: "joined as node" in successor.read_log()[log_offset:], 60)
    time.sleep(3)
    successor.kill_node()
    for machine in machines if IS_CONTROL else reversed(machines):
        machine.start_node()
        time.sleep(2)
    successor.try_command("node", "wait", "--timeout", 40)
    if failure := find_read_failure(successor, files, 10):
        raise PromiseBroken(f"expected a quorum, got {successor.describe_status()}, and {failure}")
    return "expected a quorum, got all files"


run_scenario(crash_after_takeover)
