#!/usr/bin/python3
"""A 300-byte O_APPEND write on a healthy node fails with EINTR, although no signal was sent.

Trigger: a third node is paused for 1.8 s, too short for a fence. Meanwhile one thread of node 0
is in fsync of a log, another thread of node 0 appends to it, and a peer appends too. With
--control, no node is paused.
"""

import contextlib
import ctypes
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401

from history_support import run_case, wait_until_healthy

LIBC = ctypes.CDLL(None, use_errno=True)
LINE = b"x" * 299 + b"\n"
ROUND_COUNT = 8


def append_line(descriptor):
    """Returns the length or the errno's name. os.write would retry after EINTR."""
    length = LIBC.write(descriptor, LINE, len(LINE))
    return length if length >= 0 else errno.errorcode[ctypes.get_errno()]


def run_round(cluster, name, peer, paused_nodes):
    with contextlib.ExitStack() as stack:
        descriptors = [
            os.open(cluster.mounts[node] / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            for node in (0, 0, peer)
        ]
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        writer, flusher, peer_writer = (
            stack.enter_context(ThreadPoolExecutor(1)) for _ in descriptors
        )
        assert writer.submit(append_line, descriptors[0]).result() == len(LINE)
        with cluster.keep_nodes_paused(*paused_nodes):
            flusher.submit(os.fsync, descriptors[1])
            time.sleep(0.1)
            appends = [writer.submit(append_line, descriptors[0])]
            time.sleep(0.1)
            appends.append(peer_writer.submit(append_line, descriptors[2]))
            time.sleep(1.6)
        return [append.result() for append in appends]


def append_during_pause(cluster, is_control):
    results = []
    for round_index in range(ROUND_COUNT):
        # One of the two is a replica of the log of node 0.
        peer, paused_node = [(1, 2), (2, 1)][round_index % 2]
        results += run_round(
            cluster, f"job{round_index}.log", peer, [] if is_control else [paused_node]
        )
        time.sleep(1)
        wait_until_healthy(cluster)
    failures = [result for result in results if result != len(LINE)]
    return failures, (
        f"expected {len(results)} complete appends on healthy nodes, got "
        f"{len(failures)} failures {failures}"
    )


run_case(append_during_pause)
