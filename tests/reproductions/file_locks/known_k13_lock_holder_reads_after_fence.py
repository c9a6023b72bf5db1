#!/usr/bin/python3
"""After a fence, each descriptor that held a file lock fails with EIO.

Trigger: a program on node 2 holds a shared flock on a read-only descriptor. The node is paused
until it is fenced. A peer takes the exclusive lock and is halfway through an update. Node 2
resumes, and another process there reads the file. The holder's read then succeeds, and returns
the partial update.
Control: no other process reads the file.
"""

import contextlib
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case


def check_read(cluster):
    (cluster.mounts[0] / "table").write_bytes(b"old-old")
    peer, _, holder = (Program(path=mount / "table") for mount in cluster.mounts)
    holder.run_source("file = open(path, 'rb', buffering=0); fcntl.flock(file, fcntl.LOCK_SH)")
    with cluster.keep_nodes_paused(2):
        peer.run_source("file = open(path, 'r+b', buffering=0); fcntl.flock(file, fcntl.LOCK_EX)")
        peer.run_source("file.write(b'new'); os.fsync(file)")
    cluster.wait_for_recovery(60)
    time.sleep(3)
    for _ in range(3):
        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                (cluster.mounts[2] / "table").read_bytes()
        result = holder.try_source("os.pread(file.fileno(), 7, 0)")
        if not result.error:
            break
        time.sleep(1.5)
    return Verdict(bool(result.error), "EIO", result.error or result.value)


run_case(check_read)
