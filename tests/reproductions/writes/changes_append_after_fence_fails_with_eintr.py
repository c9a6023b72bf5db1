#!/usr/bin/python3
"""After a fence, a new append of 300 bytes fails with EINTR, although no signal was sent.

Trigger: a logger on node 1 appends 300 bytes, and a child flushes them. Node 1 is paused 0.3 s
later and fenced, and node 0 appends. The logger appends again just before the node resumes. With
--control, the pause starts 3 s after the first append.
"""

import ctypes
import errno
import os
import signal
import time
from threading import Timer

import search_path  # noqa: F401

from data_support import IS_CONTROL, libc, run_case

LINE = b"x" * 299 + b"\n"


def append_after_fence(cluster):
    peer, local, _ = (mount / "log" for mount in cluster.mounts)
    peer.write_bytes(b"")
    descriptor = os.open(local, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, LINE)
    os.system("true")  # Its exec closes the inherited descriptor.
    time.sleep(3 if IS_CONTROL else 0.3)
    cluster.signal_node(1, signal.SIGSTOP)
    with peer.open("ab") as file:
        file.write(b"peer\n")
    Timer(0.5, cluster.signal_node, (1, signal.SIGCONT)).start()
    size = libc.write(descriptor, LINE, len(LINE))
    result = errno.errorcode[ctypes.get_errno()] if size < 0 else size
    return result == "EINTR", f"expected a write of {len(LINE)} bytes, got {result}"


run_case(append_after_fence, 3, timeout=60)
