#!/usr/bin/python3
"""A fence of under 10 minutes drops no accepted write for lack of space (docs/space.md).

Trigger: a program preallocates a file. Its node is paused for a few seconds, in which a peer uses
a part of that space. The program writes only after the cluster is healthy again. With --control,
the node is not paused. ENOSPC from `write` without a loss of earlier writes is correct.
"""

import contextlib
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, run_case, wait_for_fence
from space_support import WRITER_INDEX, preallocate_file, write_preallocated_file


def write_after_pause(cluster):
    writer = preallocate_file(cluster)
    if not IS_CONTROL:
        cluster.pause_node(WRITER_INDEX)
        wait_for_fence(cluster, WRITER_INDEX)
    frame_count = 0
    with contextlib.suppress(OSError):
        while frame_count < 140:
            (cluster.mounts[0] / f"frame{frame_count}").write_bytes(bytes(MIB))
            frame_count += 1
    print(f"the peer wrote {frame_count} MiB", flush=True)
    cluster.resume_node(WRITER_INDEX)
    time.sleep(15)
    cluster.wait_for_recovery(60)
    return write_preallocated_file(cluster, writer)


run_case(write_after_pause, 3, "256M")
