#!/usr/bin/python3
"""`wutong umount` hangs the whole node while a user's append waits for another file system.

Trigger: an ordinary user appends from a mapping of a stalled file system (here a second cluster;
in practice NFS or sshfs), and so holds the kernel's inode lock. A peer's stat makes a worker
thread of the node wait for that lock. The unmount then waits for the thread on the event loop.
Control: the source file system is not stalled.
"""

import contextlib
import mmap
import multiprocessing
import os
import signal
import time

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case, set_user

USER_ID = 1001


def append_mapping(source_path, target_path, barrier):
    set_user(USER_ID)
    mapping = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    descriptor = os.open(target_path, os.O_WRONLY | os.O_APPEND)
    barrier.wait()
    barrier.wait()
    with contextlib.suppress(OSError):
        os.write(descriptor, bytes(1000))
        os.write(descriptor, mapping)
    time.sleep(100)


def check_unmount(workspace):
    cluster = workspace.start_cluster(3)
    source_cluster = workspace.start_cluster(2, name="source")
    (source_cluster.mounts[0] / "input").write_bytes(os.urandom(1 << 20))
    (cluster.mounts[0] / "output").touch()
    os.chown(cluster.mounts[0] / "output", USER_ID, USER_ID)
    barrier = multiprocessing.Barrier(2, timeout=30)
    multiprocessing.Process(
        target=append_mapping,
        args=(source_cluster.mounts[1] / "input", cluster.mounts[2] / "output", barrier),
    ).start()
    barrier.wait()
    if not IS_CONTROL:
        os.kill(source_cluster.get_pid(1), signal.SIGSTOP)
    barrier.wait()
    time.sleep(2)
    (cluster.mounts[0] / "output").stat()

    cluster.run_wutong("umount", cluster.mounts[2], check=False)
    time.sleep(10)

    state = next(node["state"] for node in cluster.get_status()["nodes"] if node["name"] == "node2")
    exit_code = cluster.run_wutong(
        "status", "--config", cluster.get_config_path(2), check=False
    ).returncode
    source_cluster.kill_node(1)
    return (
        state == "up" and exit_code == 0,
        "node2 is up, and its status exits with 0",
        f"node2 is {state}, and its status exits with {exit_code}",
    )


run_case(check_unmount)
