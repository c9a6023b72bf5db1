#!/usr/bin/python3
"""The crash of one machine stalls the others for at most 6 s, although a system disk is slow.

Trigger: each flush of a standby controller's system disk takes 600 ms; its data disk is a separate
one. Another storage node crashes, and is started again at once. --control leaves out the delay.
"""

import subprocess
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, Publisher, run_check
from storage_support import Environment

SLOW_NODE = 2
CRASHED_NODE = 3


def mount_system_disk(cluster):
    cluster.system_disk = cluster.cleanup.enter_context(Environment()).create_faulty_disk(400 << 20)
    path, device = cluster.get_data_directory(SLOW_NODE), cluster.system_disk.path
    path.mkdir(parents=True)
    subprocess.run(["mkfs.ext4", "-q", device], check=True, capture_output=True)
    subprocess.run(["mount", device, path], check=True)
    cluster.cleanup.callback(subprocess.run, ["umount", "-l", path])
    (path / "lost+found").rmdir()


def check_availability(cluster):
    if cluster.find_active_controller(0) == SLOW_NODE:
        cluster.stop_node(SLOW_NODE)
        cluster.start_node(SLOW_NODE)
        cluster.wait_for_recovery(60)
    publisher = Publisher(cluster, 0)
    if not IS_CONTROL_RUN:
        cluster.system_disk.send_command("delay", 0, 0, 600_000)
    time.sleep(3)
    start_time = time.monotonic()
    cluster.kill_nodes(CRASHED_NODE)
    cluster.launch_node(CRASHED_NODE)
    time.sleep(12)
    stalls = publisher.list_stalls(start_time)
    cluster.system_disk.remove_faults()
    return max(stalls, default=0) <= 6, f"expected stalls of at most 6 s, got {stalls}"


run_check(check_availability, 4, {f"{SLOW_NODE}:disk_path": "disk"}, mount_system_disk)
