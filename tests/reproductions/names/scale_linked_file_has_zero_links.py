#!/usr/bin/python3
"""Concurrent link, unlink and stat calls have one order that
explains every result and errno.

Trigger: on one busy node, processes add and remove hard links to a file, while others stat its
permanent name. No fault. With --control, each process links to a file of its own.
"""

import multiprocessing
import os
import subprocess
import sys
import time

import search_path  # noqa: F401
from harness import run_in_child, use_cluster

IS_CONTROL = "--control" in sys.argv
DURATION_SECONDS = 15
FILE_COUNT = 16
EXPECTATION = "expected st_nlink >= 1 and no ENOENT"


def check_link_counts(cluster):
    zero_link_count, enoent_count = multiprocessing.Value("i"), multiprocessing.Value("i")
    deadline = time.monotonic() + DURATION_SECONDS

    def link_and_unlink(source_path, link_path):
        while time.monotonic() < deadline:
            try:
                os.link(source_path, link_path)
                os.unlink(link_path)
            except FileNotFoundError:
                enoent_count.value += 1

    def poll_link_count(path):
        while time.monotonic() < deadline:
            if os.stat(path).st_nlink == 0:
                zero_link_count.value += 1

    processes = []
    for index in range(FILE_COUNT):
        kept_path = cluster.mounts[0] / str(index) / "kept"
        kept_path.parent.mkdir()
        kept_path.touch()
        processes.append(multiprocessing.Process(target=poll_link_count, args=[kept_path]))
        for job_index in range(2):
            directory = cluster.mounts[0] / f"job{index}.{job_index}"
            directory.mkdir()
            (directory / "other").touch()
            source_path = directory / "other" if IS_CONTROL else kept_path
            processes.append(
                multiprocessing.Process(
                    target=link_and_unlink, args=[source_path, directory / "link"]
                )
            )
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert zero_link_count.value + enoent_count.value == 0, (
        f"{EXPECTATION}, got st_nlink=0 {zero_link_count.value} times and ENOENT from link "
        f"{enoent_count.value} times"
    )
    assert not any(process.exitcode for process in processes), "a client process failed"


try:
    with use_cluster(disk_size="1G") as cluster:
        run_in_child(lambda: check_link_counts(cluster), 150, starts_group=True)
except (AssertionError, OSError, subprocess.SubprocessError) as error:
    print(error)
    sys.exit(1 if EXPECTATION in str(error) else 2)
print(f"{EXPECTATION}, got that")
