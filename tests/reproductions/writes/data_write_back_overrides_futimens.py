#!/usr/bin/python3
"""The write-back of an earlier mapped store replaces the modification time that futimens has set.

Trigger: store through a shared mapping, futimens, munmap and close, on one node. No fault.
With --control, msync precedes futimens. With --local-disk, the file is in /var/tmp.
"""

import os
import sys

import search_path  # noqa: F401
from data_support import IS_CONTROL, SharedMapping, run_case

MODIFY_TIME = 1_000_000_000


def check_time(cluster):
    path = (cluster.directory if "--local-disk" in sys.argv else cluster.mounts[0]) / "texture"
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, 4096)
    mapping = SharedMapping(descriptor, 4096)
    mapping.store_bytes(0, b"x")
    if IS_CONTROL:
        mapping.sync_pages()
    os.utime(descriptor, (MODIFY_TIME, MODIFY_TIME))
    mapping.unmap_pages()
    os.close(descriptor)
    modify_time = int(path.stat().st_mtime)
    return modify_time != MODIFY_TIME, f"expected st_mtime {MODIFY_TIME}, got {modify_time}"


run_case(check_time, 3)
