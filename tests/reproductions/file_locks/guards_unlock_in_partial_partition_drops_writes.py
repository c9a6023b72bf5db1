#!/usr/bin/python3
"""An unlock on a node that is partly cut off makes the fence drop unrelated writes.

A render writes its own frame, which no other node opens. Its node is cut off from every peer
but the active controller, and can open no connection to a relay, so it renews its lease until it is
evicted.
Trigger: just after the cut, an unrelated process releases an exclusive flock on another file, whose
lock master is the same node, as is usual for a file that it has created.
Control: that process keeps its lock.
"""

import search_path  # noqa: F401
from control_machines import IS_CONTROL_RUN, run_check
from known_support import Program, get_path_info, list_replica_indexes, wait_for_fence

NODE, NODE_COUNT = 4, 6


def check_frame(cluster):
    mount = cluster.mounts[NODE]
    controller_index = cluster.find_active_controller(0)
    for number in range(100):
        lock_path = mount / f"lock{number}"
        lock_path.touch()
        if list_replica_indexes(get_path_info(lock_path)["inode_group"])[0] == NODE:
            break
    holder, render = Program(path=lock_path), Program(path=mount / "frame")
    render.run_source("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT); os.fsync(descriptor)")
    holder.run_source("lock = open(path); fcntl.flock(lock, fcntl.LOCK_EX)")
    render.run_source("os.write(descriptor, b'pixels')")
    cluster.drop_new_connections(NODE)
    cluster.partition_nodes([NODE], sorted(set(range(NODE_COUNT)) - {NODE, controller_index}))
    if not IS_CONTROL_RUN:
        holder.send_source("fcntl.flock(lock, fcntl.LOCK_UN)")
    wait_for_fence(cluster, NODE, controller_index)
    cluster.heal_network()
    if not IS_CONTROL_RUN:
        print(f"unlock: {holder.read_result()}")
    error = render.try_source("os.fsync(descriptor); os.close(descriptor)").error
    for program in (holder, render):
        program.kill_process()
    contents = (cluster.mounts[0] / "frame").read_bytes()
    return contents == b"pixels" and not error, (
        f"expected b'pixels' and no error, got {contents} and {error or 'no error'}"
    )


run_check(check_frame, NODE_COUNT)
