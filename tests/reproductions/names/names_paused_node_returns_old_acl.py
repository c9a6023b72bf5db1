#!/usr/bin/python3
"""Without a lease, a node answers nothing from its caches, the kernel's included.

Trigger (one pause): a program on node 1 reads the ACL of an open file, and the node's process is
paused. Node 0 changes the ACL, which waits until node 1 is fenced. The program then reads the
ACL again. With --control, the node is not paused.
"""

import os
import signal
import struct
import threading
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

ACL_NAME = "system.posix_acl_access"


def encode_acl(uid):
    entries = [(0x01, 6, -1), (0x02, 6, uid), (0x04, 4, -1), (0x10, 6, -1), (0x20, 0, -1)]
    return struct.pack("i", 2) + b"".join(struct.pack("hhi", *entry) for entry in entries)


def check_acl(cluster):
    writer_path, reader_path = (mount / "scene" for mount in cluster.mounts[:2])
    writer_path.touch()
    os.setxattr(writer_path, ACL_NAME, encode_acl(1001))
    descriptor = os.open(reader_path, os.O_RDONLY)
    time.sleep(1.5)  # The attributes from the open expire.
    os.getxattr(descriptor, ACL_NAME)
    if not IS_CONTROL:
        cluster.signal_node(1, signal.SIGSTOP)
    timer = threading.Timer(10, cluster.signal_node, [1, signal.SIGCONT])
    timer.start()
    os.setxattr(writer_path, ACL_NAME, encode_acl(1002))
    try:
        is_old = os.getxattr(descriptor, ACL_NAME) == encode_acl(1001)
    except OSError:
        is_old = False
    timer.join()
    return is_old, f"expected the new ACL or an error, got {'the old ACL' if is_old else 'that'}"


run_case(check_acl)
