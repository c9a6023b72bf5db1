#!/usr/bin/python3
"""A reader gets no byte that nobody wrote.

Trigger: a process rewrites a file with O_TRUNC, write and close, as `cp` does, while processes
on its node and on a peer open and read it. No fault. A reader may get any prefix of any version,
a mixture of versions, or an error. Only a NUL byte at offset 0 counts, because ext4 too can
rarely return the padding of a last page. With --control, the writer omits O_TRUNC.
"""

import contextlib
import multiprocessing
import os
import random
import subprocess
import sys
import time

import search_path  # noqa: F401
from harness import run_in_child, use_cluster

WRITE_FLAGS = os.O_WRONLY | (0 if "--control" in sys.argv else os.O_TRUNC)
DURATION_SECONDS = 15
FILE_COUNT = 2
EXPECTATION = "expected no read that starts with NUL"


def check_reads(cluster):
    read_counts, zero_read_counts = multiprocessing.Array("q", 2), multiprocessing.Array("q", 2)
    deadline = time.monotonic() + DURATION_SECONDS

    def rewrite_file(name):
        while time.monotonic() < deadline:
            descriptor = os.open(cluster.mounts[0] / name, WRITE_FLAGS)
            os.write(descriptor, b"x" * random.randint(1, 16000))
            os.close(descriptor)

    def read_file(name, node_index):
        while time.monotonic() < deadline:
            with (
                contextlib.suppress(OSError),
                open(cluster.mounts[node_index] / name, "rb", buffering=0) as file,
            ):
                contents = file.read(65536)
                read_counts[node_index] += 1
                if contents.startswith(b"\0"):
                    zero_read_counts[node_index] += 1
                    if zero_read_counts[node_index] <= 2:
                        print(
                            f"node {node_index}: read returned {len(contents)} bytes, of which "
                            f"{contents.count(0)} are NUL",
                            flush=True,
                        )

    processes = []
    for name in map(str, range(FILE_COUNT)):
        (cluster.mounts[0] / name).write_bytes(b"x")
        processes.append(multiprocessing.Process(target=rewrite_file, args=[name]))
        processes += [
            multiprocessing.Process(target=read_file, args=[name, node_index])
            for node_index in range(2)
        ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    print(f"reads by node: {list(read_counts)}", flush=True)
    assert not any(zero_read_counts), (
        f"{EXPECTATION}, got {zero_read_counts[0]} on the writer's node and "
        f"{zero_read_counts[1]} on its peer"
    )
    assert all(read_counts) and not any(process.exitcode for process in processes), (
        "a client process failed"
    )


try:
    with use_cluster() as cluster:
        run_in_child(lambda: check_reads(cluster), 150, starts_group=True)
except (AssertionError, OSError, subprocess.SubprocessError) as error:
    print(error)
    sys.exit(1 if EXPECTATION in str(error) else 2)
print(f"{EXPECTATION}, got none")
