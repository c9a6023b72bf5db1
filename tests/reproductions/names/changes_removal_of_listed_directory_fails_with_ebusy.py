#!/usr/bin/python3
"""rename and rmdir of open directories fail with EBUSY. No fault is needed.

Trigger: twelve processes on three nodes create, list, rename and remove directories of three names.
With --control, they all use one node.
"""

import errno
import multiprocessing
import os
import random
import time

import search_path  # noqa: F401

from data_support import IS_CONTROL, run_case

CALLS = [os.mkdir, os.mkdir, os.listdir, os.listdir, os.rmdir]


def count_busy_errors(mount):
    error_count, deadline = 0, time.monotonic() + 15
    while time.monotonic() < deadline:
        source, target = (mount / name for name in random.sample("abc", 2))
        try:
            random.choice([*CALLS, lambda path: os.rename(path, target)])(source)
        except OSError as error:
            error_count += error.errno == errno.EBUSY
    return error_count


def change_directories(cluster):
    mounts = cluster.mounts[:1] * 12 if IS_CONTROL else cluster.mounts * 4
    error_count = sum(multiprocessing.Pool(12).map(count_busy_errors, mounts, 1))
    return error_count > 0, f"expected 0 calls with EBUSY, got {error_count}"


run_case(change_directories, 3, timeout=60)
