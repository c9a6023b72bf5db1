#!/usr/bin/python3
"""After a fence, a daemon that took an OFD lock before it forked overwrites a peer's data.

Trigger: a program on node 1 takes an OFD lock and forks, and its parent exits. The node is
paused and fenced, and node 0 writes a file under the lock. With --control, the lock is a flock.
"""

import contextlib
import fcntl
import os
import signal
import struct
from multiprocessing import Pipe

import search_path  # noqa: F401

from data_support import IS_CONTROL, run_case


def acquire_lock(path):
    descriptor = os.open(path, os.O_WRONLY)
    if IS_CONTROL:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    else:
        request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, request)


def fence_daemon(cluster):
    peer, local, observer = cluster.mounts
    (peer / "lock").touch()
    connection, daemon_connection = Pipe()
    if (pid := os.fork()) == 0:
        acquire_lock(local / "lock")
        if os.fork() == 0:
            daemon_connection.recv()
            with contextlib.suppress(OSError):
                (local / "list").write_text("daemon")
            daemon_connection.send(None)
        os._exit(0)
    os.waitpid(pid, 0)
    cluster.signal_node(1, signal.SIGSTOP)
    acquire_lock(peer / "lock")
    (peer / "list").write_text("peer")
    cluster.signal_node(1, signal.SIGCONT)
    connection.send(None)
    connection.recv()
    contents = (observer / "list").read_text()
    return contents != "peer", f"expected 'peer', got {contents!r}"


run_case(fence_daemon, 3, timeout=60)
