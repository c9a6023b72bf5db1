#!/usr/bin/python3
"""rename and rmdir of ordinary directories fail with EBUSY. No fault is needed.

Trigger: six processes on three nodes create, rename and remove directories of three names.
With --control, they all use one node.
"""

import errno
import multiprocessing
import os
import random
import time

import search_path  # noqa: F401

from data_support import IS_CONTROL, run_case


def count_busy_errors(mount):
    error_count, deadline = 0, time.monotonic() + 15
    while time.monotonic() < deadline:
        source, target = (mount / name for name in random.sample("abc", 2))
        try:
            random.choice([os.mkdir, os.rmdir, lambda path: os.rename(path, target)])(source)
        except OSError as error:
            error_count += error.errno == errno.EBUSY
    return error_count


def change_directories(cluster):
    mounts = cluster.mounts[:1] * 6 if IS_CONTROL else cluster.mounts * 2
    error_count = sum(multiprocessing.Pool(6).map(count_busy_errors, mounts, 1))
    return error_count > 0, f"expected 0 calls with EBUSY, got {error_count}"


run_case(change_directories, 3, timeout=60)
