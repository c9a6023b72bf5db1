#!/usr/bin/python3
"""A former holder that closes, opens and locks its file again still gets EIO for every change.

Trigger: a process on node 1 holds an fcntl lock and has forked an idle child, which inherits the
descriptor but no lock. The node is paused and fenced. With --control, there is no child.
"""

import contextlib
import fcntl
import os
import signal
import time

import search_path  # noqa: F401

from data_support import IS_CONTROL, run_case


def open_and_lock(path):
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    return descriptor


def recover_lock(cluster):
    peer, local, _ = cluster.mounts
    (peer / "lock").touch()
    descriptor = open_and_lock(local / "lock")
    if not IS_CONTROL and os.fork() == 0:
        signal.pause()
    cluster.signal_node(1, signal.SIGSTOP)
    os.close(open_and_lock(peer / "lock"))
    cluster.signal_node(1, signal.SIGCONT)
    os.listdir(local)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    failure_count = 0
    for _ in range(5):
        descriptor = open_and_lock(local / "lock")
        try:
            (local / "frame").write_bytes(b"frame")
        except OSError:
            failure_count += 1
        os.close(descriptor)
        time.sleep(1.5)
    return (
        failure_count > 0,
        f"expected 0 of 5 writes under a new lock to fail, got {failure_count}",
    )


run_case(recover_lock, 3, timeout=60)
