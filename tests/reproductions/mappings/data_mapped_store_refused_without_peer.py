#!/usr/bin/python3
"""A store of zeros through a shared mapping is dropped with EIO, although no peer uses the file.

Trigger: on one node, a file with two descriptors is extended with ftruncate, filled with pwrite
and mapped, and a store sets a byte to 0. No fault. With --control, the file has one descriptor.
"""

import os

import search_path  # noqa: F401
from data_support import IS_CONTROL, SharedMapping, run_case

FILE_SIZE = 8192


def check_store(cluster):
    path = cluster.mounts[0] / "table"
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    if not IS_CONTROL:
        os.open(path, os.O_RDONLY)
    os.ftruncate(descriptor, FILE_SIZE)
    os.pwrite(descriptor, b"x" * FILE_SIZE, 0)
    mapping = SharedMapping(descriptor, FILE_SIZE)
    mapping.store_bytes(0, b"new\0")
    outcome = "success"
    try:
        mapping.sync_pages()
    except OSError as error:
        outcome = error.strerror
    contents = (cluster.mounts[1] / path.name).read_bytes()[:4]
    return (outcome, contents) != ("success", b"new\0"), (
        f"expected success from msync and b'new\\x00', got {outcome} and {contents}"
    )


run_case(check_store, 3)
