#!/usr/bin/python3
"""`wutong rm -r` deletes files that are mount points, and exits with 0.

Trigger: 3 of the 20 files in a directory have a local file bind-mounted on them. unlink(2) gives
EBUSY for these, but the batch ioctl does not pass through that check.
Control: coreutils `rm -r`.
"""

import os

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case, run_command


def check_removal(workspace):
    cluster = workspace.start_cluster(2)
    tree = cluster.mounts[0] / "tree"
    tree.mkdir()
    for index in range(20):
        (tree / f"file.{index:02}").write_text("shared")
    local_file = workspace.directory / "override"
    local_file.write_text("local")
    mounted_names = ["file.05", "file.10", "file.15"]
    for name in mounted_names:
        run_command("mount", "--bind", local_file, tree / name)

    command = ["rm"] if IS_CONTROL else [workspace.program, "rm"]
    result = run_command(*command, "-r", tree, check=False)

    peer_tree = cluster.mounts[1] / "tree"
    names = sorted(os.listdir(peer_tree)) if peer_tree.exists() else []
    mount_count = sum(str(tree / name) in workspace.list_mount_points() for name in mounted_names)
    return (
        result.returncode == 1 and set(mounted_names) <= set(names) and mount_count == 3,
        f"exit code 1, {mounted_names} kept, 3 mounts",
        f"exit code {result.returncode}, {names} kept, {mount_count} mounts",
    )


run_case(check_removal)
