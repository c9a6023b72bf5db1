#!/usr/bin/python3
"""rename, and fsync on another node, return while the file's data has one live replica.

Trigger: a file is written and stays open, and the node of its second replica is killed after the
background commit. The flush is a rename, or with --peer-fsync an fsync on another node.
With --control, it is the writer's own fsync.
"""

import multiprocessing
import os
import signal
import time
import sys

import search_path  # noqa: F401
from data_support import IS_CONTROL, MIB, run_case, run_query

NODE_COUNT, WRITER_INDEX = 5, 4


def serve_writer_calls(connection, path):
    """Runs in its own process, because each child of the writer would flush the file."""
    descriptor = os.open(path, os.O_WRONLY)
    calls = {
        "write": lambda: os.pwrite(descriptor, b"x" * MIB, 0),
        "fsync": lambda: os.fsync(descriptor),
        "rename": lambda: os.rename(path, path.with_name("frame")),
    }
    while True:
        connection.send(calls[connection.recv()]())


def list_complete_replicas(cluster, path):
    [group] = run_query("info", path)["data_groups"]
    return {
        int(replica["node"].removeprefix("node"))
        for replica in group["replicas"]
        if replica["state"] == "complete"
    }


def check_redundancy(cluster):
    path = cluster.mounts[WRITER_INDEX] / "frame.part"
    path.write_bytes(bytes(MIB))  # Selects the group of the later write.
    [replica_index] = list_complete_replicas(cluster, path) - {WRITER_INDEX}
    peer_mount = cluster.mounts[(replica_index + 1) % WRITER_INDEX]
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=serve_writer_calls, args=(child_connection, path)).start()

    def call_writer(name):
        connection.send(name)
        connection.recv()

    call_writer("write")
    time.sleep(20)  # A substitute copies the writes of the last seconds.
    cluster.signal_node(replica_index, signal.SIGKILL)
    time.sleep(8)
    if IS_CONTROL:
        call_writer("fsync")
    elif "--peer-fsync" in sys.argv:
        os.fsync(os.open(peer_mount / path.name, os.O_RDONLY))
    else:
        call_writer("rename")
        path = path.with_name("frame")
    replica_count = len(list_complete_replicas(cluster, path))
    rewritten_bytes = sum(
        run_query("stats", mount).get("fs_rewritten_bytes_total", 0)
        for mount in (path.parent, peer_mount)
    )
    return replica_count < 2 and rewritten_bytes == 0, (
        f"expected 2 complete replicas or a rewrite, got {replica_count} and "
        f"{rewritten_bytes} rewritten bytes"
    )


run_case(check_redundancy, NODE_COUNT)
