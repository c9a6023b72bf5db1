#!/usr/bin/python3
"""ftruncate succeeds on a descriptor whose file lock a fence has ended, and erases a peer's closed
contents.

Trigger: a process on node 3 takes flock to update a file, and its node is paused. A peer gets
the lock, updates the file and closes it. The first process continues with ftruncate(0) and
write. With --control, it continues with the write alone.
"""

import fcntl
import os
import signal

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case

PEER_CONTENTS = b"frames 1 and 2 are done\n"


def describe_outcome(call, *arguments):
    try:
        call(*arguments)
        return f"{call.__name__}: success"
    except OSError as error:
        return f"{call.__name__}: {error.strerror}"


def check_truncation(cluster):
    (cluster.mounts[3] / "state").write_bytes(b"frame 1 is done\n")
    descriptor = os.open(cluster.mounts[3] / "state", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    cluster.signal_node(3, signal.SIGSTOP)
    with open(cluster.mounts[0] / "state", "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.truncate(0)
        file.write(PEER_CONTENTS)
    cluster.signal_node(3, signal.SIGCONT)
    outcomes = [] if IS_CONTROL else [describe_outcome(os.ftruncate, descriptor, 0)]
    outcomes.append(describe_outcome(os.pwrite, descriptor, b"frames 1 and 3 are done\n", 0))
    contents = (cluster.mounts[1] / "state").read_bytes()
    return contents != PEER_CONTENTS, f"expected {PEER_CONTENTS}, got {contents} after {outcomes}"


run_case(check_truncation, 4)
