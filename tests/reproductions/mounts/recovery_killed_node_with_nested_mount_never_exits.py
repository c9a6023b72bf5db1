#!/usr/bin/python3
"""A node that is killed before it has joined never exits or restarts, if its mount has a nested
mount.

Trigger: a tmpfs is mounted inside the mount. Control: there is none.
"""

import contextlib
import signal
import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
)


def abort_connections(process_id: int, root_directory: Path) -> None:
    """Releases the blocked thread. Only its own mount table has the new connection."""
    control_directory = root_directory / "fusectl"
    control_directory.mkdir()
    subprocess.run(["mount", "-t", "fusectl", "none", control_directory], check=True, timeout=10)
    rows = [
        row.split()
        for path in Path(f"/proc/{process_id}/task").glob("*/mountinfo")
        if path.parent.name != str(process_id)
        for row in path.read_text().splitlines()
    ]
    for number in {
        row[2].split(":")[1] for row in rows if f"wutong:{root_directory}/node2/run" in row
    }:
        with contextlib.suppress(FileNotFoundError):
            (control_directory / number / "abort").write_text("1")


def kill_joining_node(root_directory: Path) -> str:
    subprocess.run(["mount", "--make-rshared", "/"], check=True, timeout=10)
    *peers, node = create_cluster(root_directory, 3)
    path = node.mount / "output"
    assert call_with_timeout(path.mkdir, 20) is None
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True, timeout=20)
    node.stop_node()
    for peer in peers:
        peer.signal_node(signal.SIGSTOP)
    node.start_node()
    time.sleep(1)
    process_id = node.get_process_id()
    node.signal_node(signal.SIGKILL)
    for peer in peers:
        peer.signal_node(signal.SIGCONT)
    time.sleep(10)
    if (result := node.try_command("node", "start")).returncode:
        wait_channels = [
            path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/wchan")
        ]
        unmount = node.try_command("umount", node.mount, uses_config=False, timeout=10)
        second_start = node.try_command("node", "start")
        abort_connections(process_id, root_directory)
        raise PromiseBroken(
            f"expected a start 10 s after SIGKILL, got {result.stderr.strip()!r}, "
            f"{wait_channels=}; "
            f"then umount exits with {unmount.returncode} and start with {second_start.returncode}"
        )
    node.wait_for_health()
    return "expected a start 10 s after SIGKILL, got it"


run_scenario(kill_joining_node, timeout=120)
