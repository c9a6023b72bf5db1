#!/usr/bin/python3
"""A lost system disk costs no replica, and the crash of one machine stalls the others for 6 s.

Trigger: the system disk (ext4) of one standby controller fails, so that writes to it return an
error; its data disk is a separate one, and every group stays complete. Later, the process of
another storage node crashes, and is started again at once. --control leaves out the disk failure.
"""

import subprocess
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check

FAILED_NODE = 2
CRASHED_NODE = 3
# Exceeds the 30 s for which a merge waits for an absent replica.
TIMEOUT = 60


def mount_system_disk(cluster):
    path, image = cluster.get_data_directory(FAILED_NODE), cluster.directory / "system-disk"
    path.mkdir(parents=True)
    subprocess.run(["mkfs.ext4", "-q", image, "400M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, path], check=True)
    cluster.cleanup.callback(subprocess.run, ["umount", "-l", path])
    (path / "lost+found").rmdir()


def check_availability(cluster):
    time.sleep(3)
    if not IS_CONTROL_RUN:
        path = cluster.get_data_directory(FAILED_NODE)
        subprocess.run(["mount", "-o", "remount,abort", path], check=True, timeout=30)
    time.sleep(8)
    assert cluster.get_status(0)["degraded_group_count"] == 0
    assert cluster.measure_write(0, 10) is not None
    cluster.kill_nodes(CRASHED_NODE)
    cluster.start_node(CRASHED_NODE)
    start_time = time.monotonic()
    time.sleep(8)
    while "GROUPS_UNAVAILABLE" in (codes := cluster.list_warning_codes(0)):
        if time.monotonic() > start_time + TIMEOUT:
            break
        time.sleep(1)
    elapsed_time = time.monotonic() - start_time
    duration = cluster.measure_write(CRASHED_NODE, 10)
    join_count = sum(
        cluster.read_log(index).count(f'"node{FAILED_NODE}" joins as') for index in range(3)
    )
    return "GROUPS_UNAVAILABLE" not in codes and duration is not None, (
        f"expected all groups available and a working mount on node{CRASHED_NODE}, got {codes} "
        f"after {elapsed_time:.0f} s, write duration {duration}, and {join_count - 1} rejoins of "
        f"node{FAILED_NODE}"
    )


run_check(check_availability, 4, {f"{FAILED_NODE}:disk_path": "disk"}, mount_system_disk)
