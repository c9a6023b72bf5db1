#!/usr/bin/python3
"""A valid rename fails with EINVAL or ENOTEMPTY in a working directory that a peer has moved.

Trigger: plain use. A process on node 0 works in incoming/shot. Node 1 moves that directory to
active/shot. 3 s later the process moves the now unrelated, empty directory `incoming` into its
working directory, or replaces it with a subdirectory. With --control, node 0 makes the first
move.
"""

import errno
import os
import time

import search_path  # noqa: F401

from history_support import run_case


def rename_after_move(local_root, mover_root, replaces_old_parent):
    """Returns "success" or the errno name."""
    (local_root / "incoming/shot/frames").mkdir(parents=True)
    (local_root / "active").mkdir()
    os.chdir(local_root / "incoming/shot")
    os.rename(mover_root / "incoming/shot", mover_root / "active/shot")
    time.sleep(3)
    try:
        if replaces_old_parent:
            os.rename("frames", local_root / "incoming")
        else:
            os.rename(local_root / "incoming", "sources")
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def rename_in_moved_directories(cluster, is_control):
    mover_mount = cluster.mounts[0 if is_control else 1]
    results = [
        rename_after_move(cluster.mounts[0] / name, mover_mount / name, name == "replace")
        for name in ("insert", "replace")
    ]
    return results != ["success"] * 2, f"expected two successful renames, got {results}"


run_case(rename_in_moved_directories)
