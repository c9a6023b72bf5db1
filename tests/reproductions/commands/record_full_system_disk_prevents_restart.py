#!/usr/bin/python3
"""DUR-13: a full system disk costs no replica, also when the node restarts.

Trigger: the system disk (ext4) of one controller is full, and its node restarts in order. Its
data disk is a separate one. --control does the same on a storage node that is no controller.
"""

import contextlib
import subprocess
import time

import search_path  # noqa: F401
from control_machines import IS_CONTROL_RUN, run_check

FULL_NODE = 3 if IS_CONTROL_RUN else 2


def mount_system_disk(cluster):
    path, image = cluster.get_data_directory(FULL_NODE), cluster.directory / "system-disk"
    path.mkdir(parents=True)
    subprocess.run(
        ["mkfs.ext4", "-q", "-b", "4096", image, "250M"], check=True, capture_output=True
    )
    subprocess.run(["mount", "-o", "loop", image, path], check=True)
    cluster.cleanup.callback(subprocess.run, ["umount", "-l", path])
    (path / "lost+found").rmdir()


def fill_file_system(path):
    with open(path, "ab", 0) as file:
        for size in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(size))


def check_restart(cluster):
    time.sleep(3)
    cluster.stop_node(FULL_NODE)
    fill_file_system(cluster.get_data_directory(FULL_NODE) / "filler")
    with contextlib.suppress(AssertionError):
        cluster.start_node(FULL_NODE)
    time.sleep(15)
    print(*cluster.read_log(FULL_NODE).splitlines()[-2:], sep="\n")
    is_running = cluster.is_node_running(FULL_NODE)
    degraded_count = cluster.get_status(0)["degraded_group_count"]
    return is_running and degraded_count == 0, (
        f"expected a running node{FULL_NODE} and 0 degraded groups, got is_running={is_running} "
        f"and {degraded_count} degraded groups"
    )


run_check(check_restart, 4, {f"{FULL_NODE}:disk_path": "disk"}, mount_system_disk)
