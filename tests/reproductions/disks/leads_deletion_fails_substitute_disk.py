#!/usr/bin/python3
"""Deleting files while one node is down makes a second, intact disk fail, also at every later
start.

Trigger: one of three storage nodes is lost, and the files that it shared with the other large
disk are deleted. The small disk is their substitute, and keeps a range tombstone for each run of
adjacent blocks. An ordinary frame has one run. These files are sparse and have 22, only to keep
the disks small and the script short. With --single-run, each file has one run, and the deletion
hangs instead. With --control, no node is lost.
"""

import contextlib
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401

from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    poll_until,
    print_step,
    run_scenario,
    write_files,
)
from local_cluster import WUTONG

LOST_INDEX, SMALL_INDEX = 4, 5
HAS_SINGLE_RUN = "--single-run" in sys.argv
DIRECTORY_COUNT, FILES_PER_DIRECTORY = (32, 3500) if HAS_SINGLE_RUN else (16, 400)


def write_separate_runs(descriptor):
    for window_index in range(1, 64, 2):
        os.pwrite(descriptor, b"ab", window_index * MIB - 1)
    os.fsync(descriptor)
    for window_index in range(0, 64, 3):
        os.pwrite(descriptor, b"c", window_index * MIB + (0 if window_index % 2 else MIB - 1))


def create_frames(directory):
    directory.mkdir(parents=True)
    for index in range(FILES_PER_DIRECTORY):
        descriptor = os.open(directory / f"frame{index}", os.O_WRONLY | os.O_CREAT)
        if HAS_SINGLE_RUN:
            os.pwrite(descriptor, b"ab", MIB - 1)
        else:
            write_separate_runs(descriptor)
        os.close(descriptor)


def list_failed_disks(cluster):
    return [disk for disk in cluster.list_disks() if disk["state"] == "failed"]


def delete_frames(environment):
    cluster = environment.start_cluster(
        6, "800M", {**DISKLESS_CONTROLLERS, f"{SMALL_INDEX}:disk_size": "64M"}
    )
    write_files(cluster.mounts[0], "asset", 560, MIB)
    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        list(
            executor.map(
                create_frames,
                [
                    cluster.mounts[3 + index % 2] / f"night/shot{index}"
                    for index in range(DIRECTORY_COUNT)
                ],
            )
        )
    with contextlib.suppress(OSError):
        write_files(cluster.mounts[0], "filler", 800, MIB)
    print_step(cluster.describe_status())
    if not environment.is_control:
        cluster.erase_nodes(LOST_INDEX)
    removal = subprocess.Popen([WUTONG, "rm", "-r", cluster.mounts[0] / "night"])
    environment.callback(removal.kill)
    poll_until(lambda: list_failed_disks(cluster) or removal.poll() is not None, 60)
    poll_until(lambda: list_failed_disks(cluster), 8)
    print_step(cluster.describe_status())
    if list_failed_disks(cluster):
        cluster.kill_nodes(SMALL_INDEX)
        with contextlib.suppress(AssertionError):
            cluster.launch_nodes(SMALL_INDEX)
        time.sleep(10)
        print_step("after a restart:", cluster.describe_status())
    print(*cluster.read_log(SMALL_INDEX).splitlines()[-6:], sep="\n")
    return (
        removal.poll() == 0 and not list_failed_disks(cluster),
        "a complete deletion and no failed disk",
        f"exit status {removal.poll()} and {len(list_failed_disks(cluster))} failed disks",
    )


run_scenario(delete_frames)
