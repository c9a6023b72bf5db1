#!/usr/bin/python3
"""A large O_APPEND write on a healthy node is short, and a peer's record follows its first part.

Trigger: one fault on a third machine. Nodes 0 and 1 append to one log. Node 0 also writes frames
with O_SYNC in 48 threads. Node 2 is paused for 1.8 s, which fences nobody, so 32 MiB of those
writes stall. With --control, node 2 is paused too, but only 8 threads write frames.
"""

import ctypes
import multiprocessing
import os
import threading
import time

import search_path  # noqa: F401

from history_support import get_incarnations, run_case, start_call

MIB = 1 << 20
RECORD_SIZE = 16 * MIB
ROUND_COUNT = 12
libc = ctypes.CDLL(None, use_errno=True)


def append_beside_frames(cluster, name, thread_count, started):
    """Returns the result of the write call that appends the record."""
    mount = cluster.mounts[0]
    frames = [
        os.open(mount / f"frame{index}", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        for index in range(thread_count)
    ]
    log = os.open(mount / name, os.O_WRONLY | os.O_APPEND)
    os.write(log, b"header\n")
    os.fsync(log)
    frame, record = bytes(MIB - 4096), b"a" * RECORD_SIZE
    barrier = threading.Barrier(thread_count + 1)

    def write_frame(descriptor):
        barrier.wait()
        os.write(descriptor, frame)

    threads = [threading.Thread(target=write_frame, args=(descriptor,)) for descriptor in frames]
    for thread in threads:
        thread.start()
    cluster.pause_node(2)
    timer = threading.Timer(1.8, cluster.resume_node, (2,))
    timer.start()
    barrier.wait()
    started.set()
    result = libc.write(log, record, len(record))
    for thread in [timer, *threads]:
        thread.join()
    for descriptor in [log, *frames]:
        os.close(descriptor)
    return result


def append_during_pauses(cluster, is_control):
    incarnation = get_incarnations(cluster)[0]
    for round_index in range(ROUND_COUNT):
        name, started = f"log{round_index}", multiprocessing.Event()
        (cluster.mounts[0] / name).touch()
        get_result = start_call(
            append_beside_frames, cluster, name, 8 if is_control else 48, started
        )
        with open(cluster.mounts[1] / name, "ab", buffering=0) as log:
            started.wait()
            time.sleep(0.1)
            log.write(b"PEER")
        result = get_result()
        assert get_incarnations(cluster)[0] == incarnation, "node 0 was fenced"
        if result != RECORD_SIZE:
            return (
                True,
                f"expected an append of {RECORD_SIZE} bytes, got {result} in round {round_index}",
            )
        (cluster.mounts[0] / name).unlink()
        time.sleep(2)
    return False, f"expected {ROUND_COUNT} appends of {RECORD_SIZE} bytes, got {ROUND_COUNT}"


run_case(append_during_pauses, settings={"memory_budget": "1G"})
