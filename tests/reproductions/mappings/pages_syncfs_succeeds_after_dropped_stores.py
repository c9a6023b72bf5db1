#!/usr/bin/python3
"""syncfs succeeds although the node has dropped a store that no call has reported.

Trigger (no fault): a process maps a file, closes the descriptor and stores. A peer writes another
byte of that page. The process unmaps, and calls syncfs on a descriptor from before the store. With
--control, it calls syncfs before it unmaps, and gets the error.
"""

import os
import time

import search_path  # noqa: F401
from data_support import SharedMapping, libc
from known_support import IS_CONTROL, Verdict, run_case


def check_syncfs(cluster):
    path, peer_path, observer_path = (mount / "table" for mount in cluster.mounts)
    path.write_bytes(b"old old")
    directory = os.open(path.parent, os.O_RDONLY)
    descriptor = os.open(path, os.O_RDWR)
    mapping = SharedMapping(descriptor, 7)
    os.close(descriptor)
    mapping.store_bytes(0, b"new")
    with open(os.open(peer_path, os.O_WRONLY), "wb") as file:
        os.pwrite(file.fileno(), b"two", 4)
    if not IS_CONTROL:
        mapping.unmap_pages()
    time.sleep(0.5)
    result = libc.syncfs(directory)
    contents = observer_path.read_bytes()
    return Verdict(
        result != 0 or contents == b"new two",
        "an error or b'new two'",
        f"syncfs = {result} and {contents}",
    )


run_case(check_syncfs)
