#!/usr/bin/python3
"""After a power loss while etcd grows to three members, no quorum forms, although all nodes return.

Trigger: the third controller joins, and all machines crash when the second member votes and the
third is a learner. The first still has a list of one member, which it refreshes once a second, so
it waits for as long as another node has etcd data. --control delays the crash by 5 s.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    WUTONG,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    poll_until,
    write_files,
)


def kill_machines(root_directory: Path) -> None:
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if f"{root_directory}/" in path.read_text():
                os.kill(int(path.parent.name), signal.SIGKILL)


def crash_during_growth(root_directory: Path) -> str:
    settings = ["stop_timeout_seconds=2", "initial_storage_node_count=2"]
    machines = create_cluster(root_directory, 2, *settings, disk_size="128M")
    first = machines[0]
    files = write_files(machines, "shot", 20, 20 * KIB)
    machines.append(Machine(root_directory, 2, WUTONG))
    machines[2].configure_node(first.issue_token(), *settings, disk_size="128M")
    machines[2].start_node()
    assert poll_until(
        lambda: any("joins 2 others as a learner" in machine.read_log() for machine in machines),
        30, interval=0.002,
    ), "etcd did not grow within 30 s"
    time.sleep(5 if IS_CONTROL else 0)
    kill_machines(root_directory)
    time.sleep(1)

    run_in_parallel(Machine.start_node, machines)
    if first.try_command("node", "wait", "--timeout", 25).returncode != 0:
        raise PromiseBroken(f"expected health ok within 25 s, got {first.describe_status()}")
    if failure := find_read_failure(first, files):
        raise PromiseBroken(f"expected 20 files, got {failure}")
    return "expected health ok and 20 files, got both"


run_scenario(crash_during_growth)
