#!/usr/bin/python3
"""An inode that a process still uses stays usable after its removal.

Trigger (no fault): the name of an inode that the kernel uses without an OPEN request is removed
or replaced. The cases are an open FIFO, an O_PATH descriptor, a bind-mounted file and a working
directory. Each is used 6 s later. With --control, no name is removed. With --local, the same
calls run on the local file system.
"""

import os
import sys
import time

import search_path  # noqa: F401
from names_support import (
    IS_CONTROL,
    create_bind_mount,
    enter_mount_namespace,
    get_outcome,
    run_case,
)


def check_removed_inodes(cluster):
    root = cluster.directory if "--local" in sys.argv else cluster.mounts[0]
    enter_mount_namespace()
    os.mkfifo(root / "fifo")
    fifo = os.open(root / "fifo", os.O_RDWR)
    (root / "asset").write_text("asset")
    path_descriptor = os.open(root / "asset", os.O_PATH)
    (root / "config").write_text("old")
    bind_target = cluster.directory / "bound-config"
    bind_target.touch()
    create_bind_mount(root / "config", bind_target)
    (root / "job").mkdir()
    os.chdir(root / "job")
    if not IS_CONTROL:
        (root / "fifo").unlink()
        (root / "asset").unlink()
        (root / "config.new").write_text("new")
        (root / "config.new").rename(root / "config")
        (root / "job").rmdir()
    time.sleep(6)
    outcomes = {
        "fstat of an open FIFO": get_outcome(os.fstat, fifo),
        "fstat of an O_PATH descriptor": get_outcome(os.fstat, path_descriptor),
        "open of a bind-mounted file": get_outcome(bind_target.read_text),
        "stat of the working directory": get_outcome(os.stat, "."),
        "chdir to '..'": get_outcome(os.chdir, ".."),
    }
    failures = {name: outcome for name, outcome in outcomes.items() if outcome != "ok"}
    return bool(failures), f"expected {len(outcomes)} successful calls, got the failures {failures}"


run_case(check_removed_inodes)
