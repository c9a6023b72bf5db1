#!/usr/bin/python3
"""A nested mount stays attached when no node renames or removes its mount point afterwards.

Trigger (no fault): node 0 renames a directory into place and mounts a tmpfs on it. A peer
changes the owner of the covered directory. The next call through that path is connect(2) to a
socket on the tmpfs. With --control, stat(2) comes first.
"""

import errno
import os
import socket
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, check_result, libc, run_case
from local_cluster import read_mount_table

CLONE_NEWNS, MS_REC, MS_PRIVATE = 0x20000, 0x4000, 0x40000


def check_nested_mount(cluster):
    local, peer = cluster.mounts[:2]
    check_result(libc.unshare(CLONE_NEWNS))
    check_result(libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None))
    (local / "run.new").mkdir()
    (local / "run.new").rename(local / "run")
    check_result(libc.mount(b"tmpfs", bytes(local / "run"), b"tmpfs", 0, None))
    address = str(local / "run/socket")
    server = socket.create_server(address, family=socket.AF_UNIX)
    time.sleep(2)
    os.chown(peer / "run", 1000, 1000)
    time.sleep(2)
    if IS_CONTROL:
        os.stat(address)
    result = errno.errorcode.get(socket.socket(socket.AF_UNIX).connect_ex(address), "success")
    is_mounted = f" {local / 'run'} " in read_mount_table()
    server.close()
    return (
        not is_mounted,
        f"expected success from connect and is_mounted=True, got {result} and {is_mounted=}",
    )


run_case(check_nested_mount, 3)
