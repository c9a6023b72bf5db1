#!/usr/bin/python3
"""A peer's close, which changes no byte, makes a fenced node drop its writes with EIO.

Trigger: nodes 0 and 2 write different tiles of the same files, node 2 last. Node 2 is paused until
it is fenced. Node 0 only closes its descriptors meanwhile. Node 2 resumes and closes its own. With
--control, node 0 closes them after node 2 has rejoined.
"""

import os
import time

import search_path  # noqa: F401

from history_support import run_case, wait_until_fenced, wait_until_healthy

FILE_COUNT = 12
TILE_SIZE = 1 << 20
FIRST_TILE, SECOND_TILE = b"a" * TILE_SIZE, b"b" * 1000


def close_descriptors(descriptors):
    """Returns the number of failed calls."""
    error_count = 0
    while descriptors:
        try:
            os.close(descriptors.pop())
        except OSError as error:
            print(f"close failed: {error}")
            error_count += 1
    return error_count


def close_during_fence(cluster, is_control):
    names = [f"image{index}.raw" for index in range(FILE_COUNT)]
    peer_descriptors, fenced_descriptors = (
        [os.open(cluster.mounts[node] / name, os.O_WRONLY | os.O_CREAT) for name in names]
        for node in (0, 2)
    )
    for descriptor in peer_descriptors:
        os.pwrite(descriptor, FIRST_TILE, 0)
    for descriptor in fenced_descriptors:
        os.pwrite(descriptor, SECOND_TILE, TILE_SIZE)
    with cluster.keep_nodes_paused(2):
        wait_until_fenced(cluster, 2, observer_index=0)
        time.sleep(1)  # Until node 0 has installed the epoch of the fence.
        if not is_control:
            assert close_descriptors(peer_descriptors) == 0
    wait_until_healthy(cluster)
    error_count = close_descriptors(fenced_descriptors) + close_descriptors(peer_descriptors)
    incomplete_count = sum(
        (cluster.mounts[1] / name).read_bytes() != FIRST_TILE + SECOND_TILE for name in names
    )
    return error_count or incomplete_count, (
        f"expected {FILE_COUNT} complete files and no error, got {incomplete_count} files without "
        f"the fenced node's tile and {error_count} failed closes"
    )


run_case(close_during_fence)
