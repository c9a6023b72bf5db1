#!/usr/bin/python3
"""A full system disk costs no replica.

Trigger: the system disk (ext4) of one standby controller is full; its data disk is a separate
one. A workstation then restarts in order, which creates a new epoch. --control fills the system
disk of a storage node that is no controller.
"""

import subprocess
import sys
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check

FULL_NODE = 3 if IS_CONTROL_RUN else 2
WORKSTATION = 4
FILLER_SOURCE = """
import contextlib, sys, time
file = open(sys.argv[1], "ab", 0)
while True:
    for size in (1 << 20, 4096):
        with contextlib.suppress(OSError):
            while True:
                file.write(bytes(size))
    time.sleep(0.05)
"""


def mount_system_disk(cluster):
    path, image = cluster.get_data_directory(FULL_NODE), cluster.directory / "system-disk"
    path.mkdir(parents=True)
    subprocess.run(
        ["mkfs.ext4", "-q", "-b", "4096", image, "250M"], check=True, capture_output=True
    )
    subprocess.run(["mount", "-o", "loop", image, path], check=True)
    cluster.cleanup.callback(subprocess.run, ["umount", "-l", path])
    (path / "lost+found").rmdir()


def keep_system_disk_full(cluster):
    cluster.start_process(
        [sys.executable, "-c", FILLER_SOURCE, cluster.get_data_directory(FULL_NODE) / "filler"]
    )


def check_replicas(cluster):
    time.sleep(3)
    keep_system_disk_full(cluster)
    time.sleep(15)
    cluster.stop_node(WORKSTATION)
    cluster.start_node(WORKSTATION)
    time.sleep(20)
    duration = cluster.measure_write(FULL_NODE, 10)
    degraded_count = cluster.get_status(0)["degraded_group_count"]
    join_count = (
        sum(cluster.read_log(index).count(f'"node{FULL_NODE}" joins as') for index in range(3)) - 1
    )
    return degraded_count == 0 and duration is not None, (
        f"expected 0 degraded groups and a working mount on node{FULL_NODE}, got "
        f"{degraded_count} degraded groups, "
        f"write duration {duration}, {join_count} rejoins and {cluster.list_warning_codes(0)}"
    )


run_check(
    check_replicas,
    5,
    {f"{FULL_NODE}:disk_path": "disk", f"{WORKSTATION}:has_disk": False},
    mount_system_disk,
)
