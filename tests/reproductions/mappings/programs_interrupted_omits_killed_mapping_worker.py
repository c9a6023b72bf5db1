#!/usr/bin/python3
"""`wutong interrupted` omits a frame whose writer was killed while it had the file open.

Trigger: a parent creates a frame and sets its size. Its child stores half of it through a mapping
of the inherited descriptor, and is killed. The parent then closes its descriptor.
Control: the child uses write(2).
"""

import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, run_wutong


def check_list(cluster):
    descriptor = os.open(cluster.mounts[0] / "frame", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MIB)
    worker = Program(descriptor=descriptor, data=b"x" * (MIB // 2))
    if IS_CONTROL:
        worker.run_source("os.write(descriptor, data)")
    else:
        worker.run_source("mapping = mmap.mmap(descriptor, 0); mapping.write(data)")
    worker.kill_process()
    os.close(descriptor)
    time.sleep(5)
    is_listed = "/frame" in run_wutong("interrupted", cluster.mounts[1], check=False).stdout
    return Verdict(is_listed, "a list with /frame", "one with it" if is_listed else "one without")


run_case(check_list)
