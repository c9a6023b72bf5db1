#!/usr/bin/python3
"""A process whose flock lasts through a mapping is no former holder, and overwrites a peer.

Trigger: the process opens, locks and maps a file, and closes the descriptor. The mapping keeps the
lock, as on ext4. Its node is paused until it is fenced, and a peer takes the lock and writes the
file that it guards. With --control, the descriptor stays open.
"""

import search_path  # noqa: F401
from data_support import SharedMapping
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

TAKE_LOCK = """
descriptor = os.open(mount / 'index', os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
"""


def check_holder(cluster):
    (cluster.mounts[0] / "index").write_text("index")
    holder = Program(mount=cluster.mounts[3], SharedMapping=SharedMapping)
    peer = Program(mount=cluster.mounts[0])
    holder.run_source(f"{TAKE_LOCK}mapping = SharedMapping(descriptor, 5)")
    if not IS_CONTROL:
        holder.run_source("os.close(descriptor)")
    assert peer.try_source(TAKE_LOCK).error, "the lock ended with its descriptor"
    with cluster.keep_nodes_paused(3):
        wait_for_fence(cluster, 3)
        peer.run_source("fcntl.flock(descriptor, fcntl.LOCK_EX)")
        peer.run_source("(mount / 'data').write_text('peer')")
    cluster.wait_for_recovery(60)
    holder.try_source("(mount / 'data').write_text('stale')")
    contents = (cluster.mounts[1] / "data").read_text()
    return Verdict(contents == "peer", "'peer'", repr(contents))


run_case(check_holder, 4, settings={"3:has_disk": False})
