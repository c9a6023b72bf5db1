#!/usr/bin/python3
"""A killed child's stalled lock call silently releases its parent's OFD lock on another range.

Trigger: a process on node 1 holds an OFD lock on byte 0. Its child locks byte 100 through the
inherited descriptor while the lock master is paused for 1 s, and is killed during that call. No
node is fenced. Node 2 then gets byte 0. With --control, the child is killed after its call.
"""

import fcntl
import os
import signal
import struct
import time

import search_path  # noqa: F401

from history_support import get_incarnations, run_case

PARENT_OFFSET, CHILD_OFFSET = 0, 100


def try_lock_byte(descriptor, offset):
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0)
    try:
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)
    except BlockingIOError:
        return False
    return True


def kill_locking_child(cluster, is_control):
    (cluster.mounts[0] / "queue").write_bytes(bytes(200))  # Node 0 is its lock master.
    incarnations = get_incarnations(cluster)
    descriptor = os.open(cluster.mounts[1] / "queue", os.O_RDWR)
    assert try_lock_byte(descriptor, PARENT_OFFSET)
    with cluster.keep_nodes_paused(0):
        if (child_pid := os.fork()) == 0:
            try_lock_byte(descriptor, CHILD_OFFSET)
            signal.pause()
        time.sleep(0.3)
        if not is_control:
            os.kill(child_pid, signal.SIGKILL)
        time.sleep(0.7)
    time.sleep(1)
    os.kill(child_pid, signal.SIGKILL)
    os.waitpid(child_pid, 0)
    holder_count = 1 + try_lock_byte(os.open(cluster.mounts[2] / "queue", os.O_RDWR), PARENT_OFFSET)
    os.pwrite(descriptor, b"x", PARENT_OFFSET)  # No error tells the parent that its lock has ended.
    os.fsync(descriptor)
    assert get_incarnations(cluster) == incarnations, "a node was fenced"
    return holder_count > 1, f"expected 1 holder of the exclusive lock, got {holder_count}"


run_case(kill_locking_child)
