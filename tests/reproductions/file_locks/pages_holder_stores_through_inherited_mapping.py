#!/usr/bin/python3
"""A former holder overwrites a peer's closed data through a mapping that its parent made.

Trigger: a parent maps a data file and forks a worker, which opens and locks a lock file. The node
is paused until it is fenced, and a peer takes the lock and writes the data file. After the rejoin,
the worker stores and calls msync. With --control, the worker opens and maps the data file itself.
"""

import mmap
import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

TAKE_LOCK = "fcntl.flock(os.open(mount / 'lock', os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)"


def check_holder(cluster):
    mount = cluster.mounts[3]
    (mount / "data").write_bytes(b"start")
    mapping = None if IS_CONTROL else mmap.mmap(os.open(mount / "data", os.O_RDWR), 0)
    worker = Program(mount=mount, mapping=mapping)
    if IS_CONTROL:
        worker.run_source("mapping = mmap.mmap(os.open(mount / 'data', os.O_RDWR), 0)")
    worker.run_source(TAKE_LOCK)
    peer = Program(mount=cluster.mounts[0])
    with cluster.keep_nodes_paused(3):
        peer.run_source(TAKE_LOCK)
        peer.run_source("with open(mount / 'data', 'r+b') as file: file.write(b'peer!')")
    cluster.wait_for_recovery(60)
    assert worker.try_source("(mount / 'new').mkdir()").error, "the worker is no former holder"
    error = worker.try_source("mapping[:] = b'stale'; mapping.flush()").error
    contents = (cluster.mounts[1] / "data").read_bytes()
    return Verdict(contents == b"peer!", "b'peer!'", f"{contents}, with the store's error {error}")


run_case(check_holder, 4, settings={"3:has_disk": False})
