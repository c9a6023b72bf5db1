#!/usr/bin/python3
"""A time that utimensat has set on a directory holds until an entry changes.

Trigger (no fault): `cp -a` copies a directory of 200 files, while a peer polls for a marker file
in it every 20 ms. cp sets the times and then the ACL. With --control, `rsync -a` makes the same
copy; it sets no ACL.
"""

import os
import subprocess
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

SOURCE_TIME = 1_000_000_000
ROUND_COUNT = 3


def copy_directory(source, target, peer_target):
    command = ["rsync", "-a", f"{source}/"] if IS_CONTROL else ["cp", "-a", source]
    copier = subprocess.Popen([*command, target])
    remaining_poll_count = 10
    while remaining_poll_count > 0:
        (peer_target / "done").exists()
        time.sleep(0.02)
        remaining_poll_count -= copier.poll() is not None
    assert copier.returncode == 0
    time.sleep(5)
    os.listdir(target)
    return int(target.stat().st_mtime)


def check_directory_times(cluster):
    source = cluster.directory / "source"
    source.mkdir()
    for index in range(200):
        (source / f"{index}.exr").write_text("pixels")
    os.utime(source, (SOURCE_TIME, SOURCE_TIME))
    times = [
        copy_directory(source, *(mount / f"shot{index}" for mount in cluster.mounts[:2]))
        for index in range(ROUND_COUNT)
    ]
    return set(times) != {
        SOURCE_TIME
    }, f"expected st_mtime {SOURCE_TIME} for each copy, got {times}"


run_case(check_directory_times)
