#!/usr/bin/python3
"""An ordinary user's failing writers fill the disks' reserve, and removal then hangs on all nodes.

Trigger: on a full cluster, a process repeatedly opens 1,000 empty files with long paths with
O_TRUNC and exits with 1. Each file adds a record of an interrupted write, without a space check.
Control: the process exits with 0.
--restart: restarts all nodes before the removals.
"""

import contextlib
import errno
import os
import subprocess
import sys
import time

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case, run_in_child

USER_ID = 1001


def prepare_files(home):
    directory = home.joinpath(*["d" * 250] * 15)
    directory.mkdir(parents=True)
    for index in range(1000):
        (directory / str(index)).touch()
    try:
        for index in range(1000):
            (home / f"frame.{index}").write_bytes(os.urandom(1 << 20))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    return directory


def run_writers(directory):
    os.chdir(directory)
    for _ in range(12):
        if os.fork() == 0:
            with contextlib.suppress(OSError):
                for index in range(1000):
                    os.open(str(index), os.O_WRONLY | os.O_TRUNC)
            os._exit(0 if IS_CONTROL else 1)
        os.wait()
        time.sleep(1)


def check_removal(workspace):
    cluster = workspace.start_cluster(3, disk_size="128M")
    home = cluster.mounts[0] / "home"
    home.mkdir()
    os.chown(home, USER_ID, USER_ID)
    directory = run_in_child(lambda: prepare_files(home), 40, uid=USER_ID)
    with contextlib.suppress(TimeoutError):
        run_in_child(lambda: run_writers(directory), 45, uid=USER_ID, starts_group=True)
    if "--restart" in sys.argv:
        cluster.run_wutong("local", "down", cluster.directory)
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run_wutong("local", "up", cluster.directory, check=False, timeout=40)

    calls = {
        f"unlink on node {index}": (mount / f"home/frame.{index}").unlink
        for index, mount in enumerate(cluster.mounts)
    }
    calls["interrupted --clear"] = lambda: cluster.run_wutong(
        "interrupted", "--clear", cluster.mounts[1], check=False
    )
    hung_calls = []
    for name, call in calls.items():
        try:
            run_in_child(call, 20, starts_group=True)
        except TimeoutError:
            hung_calls.append(name)
    return (
        not hung_calls,
        "each removal returns within 20 s",
        f"hung calls {hung_calls}, health {cluster.get_status()['health']}",
    )


run_case(check_removal, timeout=210)
