#!/usr/bin/python3
"""`fallocate` reserves its range until a peer changes the file (docs/posix.md).

Trigger: a peer removes other files of the same directory with `rm old*`, and then fills the free
space. No node or disk fails. With --control, the removed files are in another directory.
"""

import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, run_case
from space_support import preallocate_file, write_on_full_cluster


def write_after_removal(cluster):
    directory = cluster.mounts[0] / "other" if IS_CONTROL else cluster.mounts[0]
    directory.mkdir(exist_ok=True)
    paths = [directory / f"old{index}" for index in range(10)]
    for path in paths:
        path.write_bytes(b"old")
    writer = preallocate_file(cluster)
    subprocess.run("rm old*", shell=True, cwd=directory, check=True, timeout=30)
    return write_on_full_cluster(cluster, writer)


run_case(write_after_removal, 3, "256M")
