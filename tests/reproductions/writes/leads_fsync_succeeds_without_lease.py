#!/usr/bin/python3
"""fsync on a fenced node returns 0 at once, and does not flush a peer's earlier write.

Trigger: node 3 has the file open, and is cut off until it is fenced. Node 4 writes to the file
and keeps it open. Node 3 calls fsync. If that succeeds, the write must survive a kill of node 4.
An fsync that stalls or fails is correct. With --control, the partition is omitted.
"""

import os

import search_path  # noqa: F401

from history_support import run_case, wait_until_fenced
from leads_support import Worker

OLD_CONTENTS, NEW_CONTENTS = b"old" * 100, b"new" * 100


def sync_during_partition(cluster, is_control):
    (cluster.mounts[0] / "frame").write_bytes(OLD_CONTENTS)
    syncer, writer = Worker(), Worker()
    descriptor = syncer.call_function(os.open, cluster.mounts[3] / "frame", os.O_RDWR)
    if not is_control:
        cluster.partition_nodes([3], [0, 1, 2, 4])
        wait_until_fenced(cluster, 3, observer_index=0)
    write_descriptor = writer.call_function(os.open, cluster.mounts[4] / "frame", os.O_WRONLY)
    writer.call_function(os.write, write_descriptor, NEW_CONTENTS)
    try:
        syncer.call_function(os.fsync, descriptor, timeout=10)
    except OSError as error:
        return False, f"expected a stall, an error or a durable write, got {error!r}"
    cluster.kill_nodes(4)
    contents = (cluster.mounts[0] / "frame").read_bytes()
    return contents != NEW_CONTENTS, (
        f"expected {NEW_CONTENTS[:3]} after a successful fsync, got {contents[:3]}"
    )


run_case(
    sync_during_partition,
    node_count=5,
    uses_namespaces=True,
    settings={"3:has_disk": False, "4:has_disk": False},
)
