#!/usr/bin/python3
"""After a restore of etcd from live backups, an open reads the closed contents.

Trigger: the backup of node 2 copied etcd's database after its log, as `cp -a` can. That member
skips entries that the others apply, so its controller sees an idle term and is active too. It
renews the lease of a workstation that reaches only node 2, and that the other controller has
fenced. --control copies the database and the log at the same time.
"""

import contextlib
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
from control_machines import IS_CONTROL_RUN, run_check, send_signal
from known_support import Program

from local_cluster import wait_until

CONTROLLERS, WORKSTATION = (0, 1, 2), 3
DATABASE_PATH = "data/member/snap/db"


@contextlib.contextmanager
def pause_machines(cluster, indexes):
    pids = [pid for index in indexes for pid in cluster.list_machine_processes(index)]
    send_signal(pids, signal.SIGSTOP)
    yield
    send_signal(pids, signal.SIGCONT)


def check_contents(cluster):
    directories = [cluster.get_data_directory(index) / "etcd" for index in CONTROLLERS]
    backups = [path.with_name("backup") for path in directories]
    (cluster.mounts[0] / "frame").write_bytes(b"old")
    reader = Program(path=cluster.mounts[WORKSTATION] / "frame")
    time.sleep(3)
    with pause_machines(cluster, CONTROLLERS):
        for directory, backup in zip(directories, backups):
            subprocess.run(["cp", "-a", directory, backup], check=True)
    time.sleep(30)
    reader.run_source("path.read_bytes()")
    with pause_machines(cluster, [WORKSTATION]):
        time.sleep(0.5)
        cluster.kill_machines(*CONTROLLERS)
        if not IS_CONTROL_RUN:
            shutil.copy(directories[2] / DATABASE_PATH, backups[2] / DATABASE_PATH)
        for directory, backup in zip(directories, backups):
            shutil.rmtree(directory)
            backup.rename(directory)
        cluster.partition_nodes([WORKSTATION], [0, 1])
        list(ThreadPoolExecutor().map(cluster.start_node, CONTROLLERS))
        wait_until(lambda: all(map(cluster.is_node_ready, CONTROLLERS)), 60)
        Program(path=cluster.mounts[0] / "frame").run_source("path.write_bytes(b'new')")
        time.sleep(2)
    result = reader.try_source("path.read_bytes()", 3)
    if result.value == b"old":
        return False, "expected b'new', an error or a stall, got b'old'"
    wait_until(lambda: cluster.get_status()["health"] == "ok", 60)
    # The member of node 2 is part of the next majority.
    cluster.kill_machines(0)
    duration = cluster.measure_write(2, 30)
    return duration is not None, f"expected a write without node 0, got one in {duration} s"


run_check(check_contents, 4, {f"{WORKSTATION}:has_disk": False})
