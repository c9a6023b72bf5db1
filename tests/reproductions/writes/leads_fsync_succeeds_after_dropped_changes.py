#!/usr/bin/python3
"""fsync waits through a fence that drops the changes it was flushing, and then returns 0.

Trigger: one partition. Node 2 has a file open under flock, and is cut off. It writes to the
file, and another process calls fsync on a read-only descriptor, as sync(1) does. With
--directory, node 2 creates and locks a file, and calls fsync on the directory. The network is
repaired after the fence. If fsync succeeds, a peer must see the change. With --control, the
partition is omitted.
"""

import fcntl
import os
import sys

import search_path  # noqa: F401

from history_support import run_case, wait_until_fenced
from leads_support import Worker

CONTENTS = b"frame" * 100
SYNCS_DIRECTORY = "--directory" in sys.argv


def open_and_lock(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def sync_path(path):
    os.fsync(os.open(path, os.O_RDONLY))


def sync_across_fence(cluster, is_control):
    writer, syncer = Worker(), Worker()
    directory = cluster.mounts[2] / "shot"
    directory.mkdir()
    descriptor = writer.call_function(open_and_lock, directory / "frame")
    writer.call_function(os.fsync, descriptor)
    if not is_control:
        cluster.partition_nodes([2], [0, 1])
    try:
        if SYNCS_DIRECTORY:
            writer.call_function(open_and_lock, directory / "marker", timeout=10)
        else:
            writer.call_function(os.write, descriptor, CONTENTS, timeout=10)
        syncer.start_call(sync_path, directory if SYNCS_DIRECTORY else directory / "frame")
        if not is_control:
            wait_until_fenced(cluster, 2, observer_index=0)
            cluster.heal_network()
        syncer.wait_for_result()
    except OSError as error:
        return False, f"expected a stall, an error or a durable change, got {error!r}"
    if SYNCS_DIRECTORY:
        names = sorted(os.listdir(cluster.mounts[0] / "shot"))
        return "marker" not in names, (
            f"expected ['frame', 'marker'] after a successful fsync of the directory, got {names}"
        )
    contents = (cluster.mounts[0] / "shot/frame").read_bytes()
    return contents != CONTENTS, (
        f"expected {len(CONTENTS)} bytes after a successful fsync, got {len(contents)}"
    )


run_case(sync_across_fence, uses_namespaces=True)
