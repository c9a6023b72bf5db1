#!/usr/bin/python3
"""Calls on one node detach no nested mount, and do not break getcwd.

Trigger (one node, no fault): process A calls stat("current"). Process B renames that directory
to "v1", which has a nested mount and is a working directory, and creates a new "current". A then
renames the new "current", and 1.2 s later removes a file in "v1". No other node uses the tree.
With --control, A omits its first stat.
"""

import os
import subprocess
import sys
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, call_libc, enter_mount_namespace, get_outcome, run_case


def check_local_renames(cluster):
    root = cluster.directory if "--local" in sys.argv else cluster.mounts[0]
    enter_mount_namespace()
    (root / "current/scratch").mkdir(parents=True)
    (root / "current/lock").touch()
    call_libc("mount", "none", root / "current/scratch", "tmpfs", 0, None)
    (root / "current/scratch/marker").touch()
    os.chdir(root / "current")
    time.sleep(6)
    if not IS_CONTROL:
        os.stat(root / "current")
    subprocess.run(
        "mv current v1 && mkdir current && ls -d current current > /dev/null",
        shell=True,
        cwd=root,
        check=True,
    )
    os.rename(root / "current", root / "v2")
    time.sleep(1.2)
    os.unlink(root / "v1/lock")
    outcomes = (get_outcome(os.stat, root / "v1/scratch/marker"), get_outcome(os.getcwd))
    return outcomes != ("ok", "ok"), (
        f"expected ok for the stat of a file in the nested mount and for getcwd, got {outcomes}"
    )


run_case(check_local_renames)
