#!/usr/bin/python3
"""Promise: on a fenced node, the unclosed file of a process without a file lock fails only if a
peer has changed it.

Trigger (one cut link, and no connection to a relay): a render has an open frame with a replica on
the node behind the cut.
Another process on its node publishes an unrelated file through mkstemp and rename. No process takes
a lock. With --control, the temporary name is created without O_EXCL.
"""

import search_path  # noqa: F401
from control_machines import IS_CONTROL_RUN, run_check
from known_support import Program, get_path_info, list_replica_indexes, wait_for_fence

NODE_INDEX, NODE_COUNT = 4, 5
CONTROLLER_INDEXES = {0, 1, 2}
FLUSHED_SIZE, UNFLUSHED_SIZE = 1 << 20, 600_000


def list_data_replicas(path):
    return {index for group in get_path_info(path)["data_groups"]
            for index in list_replica_indexes(group)}


def check_frame(cluster):
    mount = cluster.mounts[NODE_INDEX]
    controller_index = cluster.find_active_controller(0)
    (mount / "status").mkdir()
    publisher = Program(path=mount / "status/progress.tmp")
    flags = "os.O_RDWR | os.O_CREAT" + ("" if IS_CONTROL_RUN else " | os.O_EXCL")
    publisher.run_source(f"descriptor = os.open(path, {flags})")
    publisher.run_source("os.write(descriptor, bytes(20000)); os.close(descriptor)")
    # The first data of a small file is in the group of the log's records, which the rename needs.
    excluded_indexes = list_data_replicas(mount / "status/progress.tmp")
    excluded_indexes |= {NODE_INDEX, controller_index}
    for number in range(40):
        frame_name = f"frame.{number}.exr"
        (mount / frame_name).write_bytes(bytes(FLUSHED_SIZE))
        # If both ends of the link report each other, the one that is not a controller is evicted.
        replica_indexes = list_data_replicas(mount / frame_name)
        if peer_indexes := (replica_indexes & CONTROLLER_INDEXES) - excluded_indexes:
            break
    peer_index = min(peer_indexes)
    (mount / "asset").write_bytes(b"asset")
    reader = Program(path=cluster.mounts[peer_index] / "asset")
    render = Program(path=mount / frame_name)
    render.run_source("descriptor = os.open(path, os.O_WRONLY)")
    cluster.drop_new_connections(NODE_INDEX)
    cluster.partition_nodes([NODE_INDEX], [peer_index])
    reader.send_source("os.stat(path)")
    render.run_source(f"os.pwrite(descriptor, b'x' * {UNFLUSHED_SIZE}, {FLUSHED_SIZE})")
    publisher.send_source("os.rename(path, str(path).removesuffix('.tmp'))")
    wait_for_fence(cluster, NODE_INDEX, controller_index)
    cluster.heal_network()
    print(f"rename: {publisher.read_result()}")
    error = render.try_source("os.close(descriptor)").error
    for program in (publisher, render, reader):
        program.kill_process()
    size = len((cluster.mounts[0] / frame_name).read_bytes())
    expected_size = FLUSHED_SIZE + UNFLUSHED_SIZE
    return size == expected_size and not error, (
        f"expected {expected_size} bytes and no error from close, "
        f"got {size} and {error or 'no error'}")


run_check(check_frame, NODE_COUNT)
