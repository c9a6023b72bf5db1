"""A node flushes files after the loss of one of their replicas, and then crashes."""

import json
import multiprocessing
import os
import signal
import subprocess
import time

from history_support import wait_until_fenced
from local_cluster import run_wutong

WRITER = 3
FILE_COUNT = 32  # Consecutive inodes share a group.
CONTENTS = b"frame 1\n" * (1 << 17)


def write_and_rename(mount, names, connection, uses_fsync):
    descriptors = [os.open(mount / f"{name}.tmp", os.O_WRONLY) for name in names]
    for descriptor in descriptors:
        os.write(descriptor, CONTENTS)
    connection.recv()
    for name, descriptor in zip(names, descriptors):
        if uses_fsync:
            os.fsync(descriptor)
        os.rename(mount / f"{name}.tmp", mount / name)
    connection.send(None)
    signal.pause()


def list_inode_replicas(path):
    group = json.loads(run_wutong("info", path, "--json").stdout)["inode_group"]
    return {int(replica["node"].removeprefix("node")) for replica in group["replicas"]}


def create_files(mount, names):
    """Returns a node that is no controller, and shares no group of these inodes with WRITER."""
    paths = [mount / f"{name}.tmp" for name in names]
    while True:
        for path in paths:
            path.touch()
        shared_nodes = {
            node
            for nodes in map(list_inode_replicas, [mount, *paths])
            if WRITER in nodes
            for node in nodes
        }
        if candidates := {4, 5} - shared_nodes:
            return min(candidates)
        for path in paths:
            path.unlink()


def flush_and_crash(cluster, uses_fsync, crash_delay):
    """Needs six nodes. Returns the number of unreadable files, and a message."""
    names = [f"frame{index}.exr" for index in range(FILE_COUNT)]
    lost_node = create_files(cluster.mounts[WRITER], names)
    connection, writer_connection = multiprocessing.Pipe()
    multiprocessing.Process(
        target=write_and_rename, args=(cluster.mounts[WRITER], names, writer_connection, uses_fsync)
    ).start()
    time.sleep(15)  # A substitute copies only the writes of the last seconds.
    cluster.erase_nodes(lost_node)
    wait_until_fenced(cluster, lost_node, observer_index=0)
    time.sleep(3)
    connection.send(None)
    connection.recv()
    time.sleep(crash_delay)
    cluster.kill_nodes(WRITER)
    expected_path = cluster.directory / "expected"
    expected_path.write_bytes(CONTENTS)
    readers = [
        subprocess.Popen(
            [
                "timeout",
                "--foreground",
                "-s",
                "KILL",
                "25",
                "cmp",
                expected_path,
                cluster.mounts[0] / name,
            ]
        )
        for name in names
    ]
    unreadable_count = sum(reader.wait() != 0 for reader in readers)
    return unreadable_count, (
        f"expected {FILE_COUNT} readable files after one crash, got "
        f"{unreadable_count} that cannot be read within 25 s"
    )
