#!/usr/bin/python3
"""On a node without CAP_DAC_READ_SEARCH, read(2) returns a whole file of zeros that nobody wrote.

Trigger (no fault): node 1 lacks the capability, like every node without root and one in a
container with only CAP_SYS_ADMIN. A peer rewrites two files with O_TRUNC, as `cp` does, while
node 1 opens and reads them. With --control, node 1 keeps the capability.
"""

import multiprocessing
import os
import queue
import random

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, restart_node_with_prefix, run_case

DURATION_SECONDS = 20


def rewrite_file(path):
    while True:
        descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
        os.write(descriptor, b"x" * random.randint(1, 16000))
        os.close(descriptor)


def read_file(path, read_count, wrong_contents):
    while True:
        descriptor = os.open(path, os.O_RDONLY)
        contents = os.read(descriptor, 65536)
        os.close(descriptor)
        read_count.value += 1
        if contents.startswith(b"\0"):
            wrong_contents.put(contents)


def check_reads(cluster):
    if not IS_CONTROL:
        restart_node_with_prefix(cluster, 1, "setpriv", "--bounding-set", "-dac_read_search")
    read_count, wrong_contents = multiprocessing.RawValue("q"), multiprocessing.Queue()
    for name in "ab":
        (cluster.mounts[0] / name).write_bytes(b"x")
        multiprocessing.Process(target=rewrite_file, args=[cluster.mounts[0] / name]).start()
        multiprocessing.Process(
            target=read_file, args=[cluster.mounts[1] / name, read_count, wrong_contents]
        ).start()
    expected = "no read that starts with NUL"
    try:
        contents = wrong_contents.get(timeout=DURATION_SECONDS)
    except queue.Empty:
        assert read_count.value > 0, "read_count is 0"
        return Verdict(True, expected, f"none in {read_count.value} reads")
    return Verdict(
        False,
        expected,
        f"{contents.count(0)} NUL in {len(contents)} bytes, after {read_count.value} reads",
    )


run_case(check_reads)
