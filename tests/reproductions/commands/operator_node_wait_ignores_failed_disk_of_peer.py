#!/usr/bin/python3
"""Once `wutong node wait` has succeeded, any one machine can stop without a stall.

Trigger: in a cluster of three, the disk of node0 is lost, the command runs on node1, and node2 is
killed. The control keeps the disk.
"""

from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    PromiseBroken,
    create_cluster,
    run_scenario,
    poll_until,
    write_files,
)


def stop_machine(root_directory: Path) -> str:
    faulty, observer, victim = create_cluster(root_directory, 3, disk_size="128M")
    faulty.kill_node()
    if not IS_CONTROL:
        faulty.disk_path.unlink()
    faulty.start_node()
    assert poll_until(lambda: faulty.read_log().count("joined as node") == 2, 30)
    if observer.try_command("node", "wait", "--timeout", 30).returncode != 0:
        return "expected 'node wait' to fail or writes to continue, got a failure"
    victim.kill_node()
    try:
        write_files([observer], "shot", 4, KIB, timeout=8)
    except AssertionError as error:
        raise PromiseBroken(f"expected writes without {victim.name}, got: {error}") from error
    return "expected writes, got them"


run_scenario(stop_machine)
