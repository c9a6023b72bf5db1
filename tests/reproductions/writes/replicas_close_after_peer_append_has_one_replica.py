#!/usr/bin/python3
"""A closed write survives the crash of any one machine, also if a replica was lost before `close`.

Trigger: a program appends a line to a log, and keeps it open. A program on another node appends
1 MiB, which moves that line into one of its own blocks. A replica of that block is then lost, and
the first program closes the log. With --peer-closes, the second program has closed the log before
the loss, and the first also calls `fsync`. With --control, both programs run on one node, and
the second keeps the log open.
"""

import sys
import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Program,
    Verdict,
    get_path_info,
    list_replica_indexes,
    run_case,
)

LINE = b"frame 1 is complete\n"
HAS_PEER_CLOSED = "--peer-closes" in sys.argv[1:]


def start_appender(path):
    program = Program(path=path, LINE=LINE)
    program.run_source("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)")
    return program


def list_data_replicas(path):
    """Returns the nodes with a complete replica of the file's largest data group."""
    group = max(get_path_info(path)["data_groups"], key=lambda group: group["bytes"])
    return [
        int(replica["node"].removeprefix("node"))
        for replica in group["replicas"]
        if replica["state"] == "complete"
    ]


def append_from_two_programs(cluster):
    """Returns a log whose data shares at most one node with its inode and with its directory."""
    for index in range(50):
        path = cluster.mounts[0] / f"log{index}"
        writer = start_appender(path)
        writer.run_source("os.write(descriptor, LINE)")
        peer = start_appender(cluster.mounts[0 if IS_CONTROL else 1] / path.name)
        peer.run_source("os.write(descriptor, bytes(1 << 20))")
        if HAS_PEER_CLOSED:
            peer.run_source("os.close(descriptor)")
        time.sleep(3)
        data_nodes = set(list_data_replicas(path))
        groups = [get_path_info(other)["inode_group"] for other in (path, path.parent)]
        if all(set(list_replica_indexes(group)) != data_nodes for group in groups):
            return path, writer, peer
    raise RuntimeError("each log had its data on the same nodes as its metadata")


def close_after_loss(cluster):
    # A Program exits, and so closes the log, when its object is freed.
    path, writer, _peer = append_from_two_programs(cluster)
    time.sleep(15)  # A substitute copies the writes of the last seconds.
    lost_index, surviving_index = list_data_replicas(path)
    cluster.erase_nodes(lost_index)
    time.sleep(5)
    if HAS_PEER_CLOSED:
        writer.run_source("os.fsync(descriptor)")
    writer.run_source("os.close(descriptor)")
    replica_count = len(list_data_replicas(path))

    cluster.kill_nodes(surviving_index)
    reader = Program(path=cluster.mounts[2] / path.name)
    result = reader.try_source(f"os.read(os.open(path, os.O_RDONLY), {len(LINE)})", timeout=15)
    return Verdict(
        result.value == LINE,
        "the closed line after one crash",
        f"{result.error or result.value}; {replica_count} complete replicas at the close",
    )


run_case(close_after_loss, 9, "256M", DISKLESS_CONTROLLERS)
