#!/usr/bin/python3
"""flock(2) on a directory excludes other processes of the same node.

Trigger (no fault, no race; Linux 6.14 or later): a process locks a directory, and a peer renames
it. Two seconds later, the first call through the new name is readlink(2), from realpath(1). With
--control, stat(2) comes first.
"""

import fcntl
import os
import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_program


def check_directory_lock(cluster):
    local, peer = cluster.mounts[:2]
    (peer / "shot.new").mkdir()
    for _ in range(3):
        (local / "shot.new").stat()
    fcntl.flock(os.open(local / "shot.new", os.O_RDONLY), fcntl.LOCK_EX)
    (peer / "shot.new").rename(peer / "shot")
    time.sleep(2)
    if IS_CONTROL:
        os.stat(local / "shot")
    run_program("realpath", local / "shot").check_returncode()
    is_granted = run_program("flock", "--nonblock", local / "shot", "true").returncode == 0
    return is_granted, f"expected is_granted=False for a second local flock, got {is_granted=}"


run_case(check_directory_lock)
