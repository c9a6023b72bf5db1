#!/usr/bin/python3
"""A sandboxed service keeps a dead mount for good if the node is stopped before it has joined.

Trigger: the first of three restarts happens while the peers are paused. Control: they run.
"""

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


def restart_joining_node(root_directory: Path) -> str:
    subprocess.run(["mount", "--make-rshared", "/"], check=True, timeout=10)
    *peers, node = create_cluster(root_directory, 3, "stop_timeout_seconds=3")
    path = node.mount / "output"
    assert call_with_timeout(path.mkdir, 20) is None
    service = subprocess.Popen(
        [
            "unshare",
            "--mount",
            "--propagation=slave",
            "sh",
            "-c",
            f"timeout 20 mount --bind {path} {path} && echo ready && exec sleep 200",
        ],
        stdout=subprocess.PIPE,
    )
    assert service.stdout.readline() == b"ready\n"
    node.stop_node()
    for peer in [] if IS_CONTROL else peers:
        peer.signal_node(signal.SIGSTOP)
    node.start_node()
    if IS_CONTROL:
        node.wait_for_health()
    for _ in range(2):
        time.sleep(1)
        node.stop_node()
        for peer in peers:
            peer.signal_node(signal.SIGCONT)
        node.start_node()
        node.wait_for_health()
    time.sleep(5)
    assert call_with_timeout(path.is_dir, 20) is True
    result = subprocess.run(
        ["timeout", "20", "nsenter", "--mount", "--target", str(service.pid), "ls", path],
        capture_output=True,
        text=True,
    )
    if result.returncode:
        raise PromiseBroken(
            f"expected a working mount in the service, got {result.stderr.strip()!r}"
        )
    return "expected a working mount in the service, got it"


run_scenario(restart_joining_node, timeout=120)
