#!/usr/bin/python3
"""read(2) of a regular file fails with EINTR, although no signal was sent.

Trigger (no fault): a process on each of two nodes writes and truncates one file, and a process on
each reads it. With --control, both nodes write and only one truncates.
"""

import ctypes
import errno
import multiprocessing
import os
import queue
import random

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case

DURATION_SECONDS = 20
LIBC = ctypes.CDLL(None, use_errno=True)  # os.pread repeats the call after EINTR.


def change_file(path, truncates):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        if truncates and random.random() < 0.5:
            os.ftruncate(descriptor, random.randrange(16000))
        else:
            os.pwrite(descriptor, b"x" * random.randint(1, 9000), random.randrange(16000))


def read_file(path, read_count, error_names):
    descriptor, buffer = os.open(path, os.O_RDONLY), ctypes.create_string_buffer(32768)
    while LIBC.pread(descriptor, buffer, len(buffer), ctypes.c_long(0)) >= 0:
        read_count.value += 1
    error_names.put(errno.errorcode[ctypes.get_errno()])


def check_reads(cluster):
    read_count, error_names = multiprocessing.RawValue("q"), multiprocessing.Queue()
    (cluster.mounts[0] / "status").touch()
    for index in range(2):
        path = cluster.mounts[index] / "status"
        truncates = index == 0 or not IS_CONTROL
        multiprocessing.Process(target=change_file, args=[path, truncates]).start()
        multiprocessing.Process(target=read_file, args=[path, read_count, error_names]).start()
    try:
        error_name = error_names.get(timeout=DURATION_SECONDS)
    except queue.Empty:
        assert read_count.value > 0, "read_count is 0"
        return Verdict(True, "no failed read", f"none in {read_count.value} reads")
    return Verdict(False, "no failed read", f"{error_name} after {read_count.value} reads")


run_case(check_reads)
