#!/usr/bin/python3
"""The path of a lost nested mount fails with ENOTCONN only until `umount`.

Trigger: while the node is stopped, a peer replaces the nested mount's directory with a symbolic
link. With --control, it replaces it with a new directory.
"""

import os
import signal
import subprocess
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case


def restart_node(cluster, change_tree):
    cluster.signal_node(2, signal.SIGTERM)
    while cluster.is_node_running(2):
        time.sleep(0.1)
    change_tree()
    time.sleep(0.5)
    cluster.start_node(2)
    while not os.path.exists(cluster.mounts[2] / "target"):
        time.sleep(0.1)


def replace_nested_path(cluster):
    peer_path, _, local_path = (mount / "cache" for mount in cluster.mounts)
    (cluster.mounts[0] / "target").mkdir()
    local_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", local_path], check=True)

    def replace_directory():
        peer_path.rmdir()
        peer_path.mkdir() if IS_CONTROL else peer_path.symlink_to("target")

    errors = []
    for change_tree in (replace_directory, lambda: None):
        restart_node(cluster, change_tree)
        os.path.lexists(local_path)
        time.sleep(1)
        subprocess.run(["umount", local_path], capture_output=True)
        result = subprocess.run(["ls", "-l", local_path.parent], capture_output=True, text=True)
        errors += result.stderr.splitlines()
    return bool(errors), f"expected no error from ls -l after each restart and umount, got {errors}"


run_case(replace_nested_path, 3, timeout=60)
