#!/usr/bin/python3
"""An orderly stop ends within stop_timeout_seconds.

Trigger: one of a node's two disks hangs. The node gets SIGTERM.
--control stops it without the hang.
"""

import os
import signal
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    poll_until,
    print_step,
    run_scenario,
    write_files,
)
from local_cluster import is_process_running

FAULTY_NODE = 3


def run_stop(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        6,
        settings={
            **DISKLESS_CONTROLLERS,
            "stop_timeout_seconds": 5,
            f"{FAULTY_NODE}:additional_disk_paths": [disk.path],
        },
    )
    if not environment.is_control:
        disk.send_command("hang", 1)
    write_files(cluster.mounts[FAULTY_NODE], "frame", 40, MIB)
    time.sleep(3)
    print_step(cluster.describe_status())
    pid = cluster.get_pid(FAULTY_NODE)
    os.kill(pid, signal.SIGTERM)
    has_stopped = poll_until(lambda: not is_process_running(pid), 30)
    print_step(cluster.read_log(FAULTY_NODE).splitlines()[-1])
    return (
        has_stopped,
        "an exit within stop_timeout_seconds=5",
        "that" if has_stopped else "a running process after 30 s",
    )


run_scenario(run_stop)
