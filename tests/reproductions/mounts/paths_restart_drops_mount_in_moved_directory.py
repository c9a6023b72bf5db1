#!/usr/bin/python3
"""The path of a lost nested mount fails with ENOTCONN (docs/deployment.md, "Stopped nodes").

Trigger: node 2 has a tmpfs on show/scratch. While the node is stopped, a peer renames `show` and,
after the start, renames it back. A write to show/scratch then goes to the shared directory under
the tmpfs, and the node logs nothing. Control: no rename.
"""

import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, wait_until
from names_support import get_outcome


def check_nested_mount(cluster):
    peer, _, mount = cluster.mounts
    path = mount / "show/scratch"
    path.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True, timeout=30)
    temporary_name = "show" if IS_CONTROL else "show.moved"
    cluster.stop_node(2)
    (peer / "show").rename(peer / temporary_name)
    cluster.start_node(2)
    wait_until(lambda: cluster.is_node_ready(2))
    (peer / temporary_name).rename(peer / "show")
    outcome = get_outcome((path / "frame").touch)
    is_shared = (peer / "show/scratch/frame").exists()
    return Verdict(not is_shared, "ENOTCONN", f"{outcome}; the peer sees the file: {is_shared}")


run_case(check_nested_mount)
