#!/usr/bin/python3
"""A full cluster does not stall; reading and deleting work, also after a restart.

Trigger: no fault. The cluster is filled until ENOSPC. Then 48 processes touch small files for 20 s.
A fifth of those files have an extended attribute of 60 KB.
--control fills it to a third.
"""

import errno
import os
import signal
import subprocess
import time

import search_path  # noqa: F401
from storage_support import (
    MIB,
    call_in_new_thread,
    list_read_failures,
    print_step,
    run_scenario,
    write_files,
)

PROCESS_COUNT = 48
DISK_SIZE = 256 * MIB


def fill_cluster(mount, max_file_count):
    try:
        for index in range(max_file_count):
            (mount / f"frame{index}").write_bytes(bytes(MIB))
    except OSError as error:
        assert error.errno == errno.ENOSPC


def list_stalled_calls(mount, sizes, deleted_name):
    calls = {
        "read": (list_read_failures, mount, sizes),
        "unlink": (os.unlink, mount / deleted_name),
    }
    stalled_calls = []
    for name, call in calls.items():
        try:
            assert not call_in_new_thread(25, *call)
        except TimeoutError:
            stalled_calls.append(name)
    return stalled_calls


def run_load(environment):
    cluster = environment.start_cluster(3, str(DISK_SIZE))
    mount = cluster.mounts[0]
    for index in range(PROCESS_COUNT):
        (mount / f"shot{index}").mkdir()
        write_files(cluster.mounts[index % 3], f"shot{index}/cache", 100, 7000)
        # Each update logs the whole inode.
        # Without these, the log must grow faster to fill the disk.
        for file_index in range(20):
            os.setxattr(mount / f"shot{index}/cache{file_index}", "user.thumbnail", bytes(60_000))
    sizes = {f"shot{index}/cache0": 7000 for index in range(PROCESS_COUNT)}
    fill_cluster(mount, DISK_SIZE // MIB * (1 if environment.is_control else 6) // 3)
    time.sleep(3)
    print_step(cluster.describe_status())
    processes = [
        subprocess.Popen(
            [
                "sh",
                "-c",
                'while touch "$0"/* "$0"/* "$0"/*; do :; done',
                cluster.mounts[index % 3] / f"shot{index}",
            ],
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        for index in range(PROCESS_COUNT)
    ]
    time.sleep(20)
    for process in processes:
        os.killpg(process.pid, signal.SIGKILL)
    time.sleep(5)
    stalled_calls = list_stalled_calls(mount, sizes, "frame0")
    print_step("stalled:", stalled_calls, cluster.describe_status())

    cluster.stop()
    cluster.launch_nodes(0, 1, 2)
    time.sleep(10)
    later_stalled_calls = list_stalled_calls(mount, sizes, "frame1")
    print_step("stalled after a restart:", later_stalled_calls, cluster.describe_status())
    return (
        not stalled_calls + later_stalled_calls,
        "no call that stalls for 25 s",
        f"{stalled_calls}, and after a restart {later_stalled_calls}",
    )


run_scenario(run_load)
