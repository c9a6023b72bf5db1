#!/usr/bin/python3
"""`wutong umount` and `wutong mount` give a service with ReadOnlyPaths a writable mount.

Trigger: unmount and mount. Control: stop and start.
"""

import subprocess
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
)


def remount_node(root_directory: Path) -> str:
    subprocess.run(["mount", "--make-rshared", "/"], check=True, timeout=10)
    peer, _, node = create_cluster(root_directory, 3)
    service = subprocess.Popen(
        [
            "unshare",
            "--mount",
            "--propagation=slave",
            "sh",
            "-c",
            f"timeout 20 mount -o remount,bind,ro {node.mount} && echo ready && exec sleep 200",
        ],
        stdout=subprocess.PIPE,
    )
    assert service.stdout.readline() == b"ready\n"
    if IS_CONTROL:
        node.stop_node()
        node.start_node()
    else:
        node.run_command("umount", node.mount, uses_config=False)
        node.run_command("mount", node.mount)
    node.wait_for_health()
    subprocess.run(
        [
            "timeout",
            "20",
            "nsenter",
            "--mount",
            "--target",
            str(service.pid),
            "touch",
            node.mount / "file",
        ]
    )
    if call_with_timeout((peer.mount / "file").exists, 20) is True:
        raise PromiseBroken("expected EROFS in the service, got a new file")
    return "expected no new file, got none"


run_scenario(remount_node, timeout=120)
