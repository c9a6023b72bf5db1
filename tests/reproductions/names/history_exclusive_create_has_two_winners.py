#!/usr/bin/python3
"""Two nodes hold one O_EXCL lock file, no call fails, and a peer's closed update is overwritten.

Trigger: one partition. Both nodes update a file as git does: create FILE.lock with O_EXCL, read
FILE, write and close FILE.lock, and rename it to FILE. Node 2 starts just after it was cut off.
Node 0 completes its update after the fence. Then the network is repaired. Every update that
reports success must be in the file. With --control, the partition is omitted.
"""

import os
import time

import search_path  # noqa: F401

from history_support import run_case, start_call, wait_until_fenced


def add_line(mount, line):
    """Returns whether every call succeeded."""
    path, lock_path = mount / "repository/config", mount / "repository/config.lock"
    try:
        with open(lock_path, "x") as lock_file:
            lock_file.write(f"{path.read_text()}{line}\n")
        os.rename(lock_path, path)
    except OSError as error:
        print(f"the update {line!r} failed: {error}")
        return False
    return True


def update_during_partition(cluster, is_control):
    (cluster.mounts[2] / "repository").mkdir()
    (cluster.mounts[2] / "repository/config").touch()
    assert add_line(cluster.mounts[2], "initial")
    if not is_control:
        cluster.partition_nodes([2], [0, 1])
    get_first_result = start_call(add_line, cluster.mounts[2], "node2")
    time.sleep(1)
    if not is_control:
        wait_until_fenced(cluster, 2, observer_index=0)
    expected_lines = {"initial"}
    if add_line(cluster.mounts[0], "node0"):
        expected_lines.add("node0")
    cluster.heal_network()
    if get_first_result():
        expected_lines.add("node2")
    lines = (cluster.mounts[1] / "repository/config").read_text().split()
    return not expected_lines <= set(lines), (
        f"expected the successful updates {sorted(expected_lines)}, got {sorted(lines)}"
    )


run_case(update_during_partition, uses_namespaces=True)
