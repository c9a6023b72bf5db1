#!/usr/bin/python3
"""stat of the target of a local rename returns an inode that never had that name.

Trigger, without any fault: node 0 renames incoming/current to done/N while node 1 moves
incoming/current away and puts another directory in its place. Processes on node 0 poll done/N.
That name is set once and never changes, so they may see only ENOENT or its final inode. With
--control, node 1 finishes before node 0 starts.
"""

import contextlib
import ctypes
import multiprocessing
import os
import random
import time

import search_path  # noqa: F401

from history_support import run_case

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, RENAME_EXCHANGE = -100, 2
POLLER_COUNT = 4
MAX_ROUND_COUNT = 100_000
MAX_SECONDS = 90
MAX_WRONG_COUNT = 3


def poll_targets(directory, round_index, first_inodes):
    os.nice(19)
    while True:
        index = round_index.value
        if first_inodes[index]:
            time.sleep(0.0005)
            continue
        with contextlib.suppress(FileNotFoundError):
            first_inodes[index] = os.stat(f"{directory}/{index}").st_ino


def exchange_sources(directory, connection):
    while True:
        time.sleep(connection.recv())
        LIBC.renameat2(
            AT_FDCWD,
            bytes(directory / "next"),
            AT_FDCWD,
            bytes(directory / "current"),
            RENAME_EXCHANGE,
        )
        connection.send(None)


def race_renames(cluster, is_control):
    incoming, done = (cluster.mounts[0] / name for name in ("incoming", "done"))
    for directory in (incoming, incoming / "next", done):
        directory.mkdir()
    round_index = multiprocessing.RawValue("q")
    observations = [multiprocessing.RawArray("q", MAX_ROUND_COUNT) for _ in range(POLLER_COUNT)]
    for first_inodes in observations:
        multiprocessing.Process(target=poll_targets, args=(done, round_index, first_inodes)).start()
    connection, peer_connection = multiprocessing.Pipe()
    multiprocessing.Process(
        target=exchange_sources, args=(cluster.mounts[1] / "incoming", peer_connection)
    ).start()
    deadline, wrong_count = time.monotonic() + MAX_SECONDS / (3 if is_control else 1), 0
    for index in range(MAX_ROUND_COUNT):
        (incoming / "current").mkdir()
        (incoming / "current").stat()  # The kernel caches the name from this lookup on.
        round_index.value = index
        connection.send(0)
        if is_control:
            connection.poll(None)
        time.sleep(random.uniform(0, 0.0005))
        os.rename(incoming / "current", done / str(index))
        connection.recv()
        while not all(first_inodes[index] for first_inodes in observations):
            time.sleep(0.0005)
        expected_inode = (cluster.mounts[1] / f"done/{index}").stat().st_ino
        wrong_count += any(first_inodes[index] != expected_inode for first_inodes in observations)
        (done / str(index)).rmdir()
        if wrong_count >= MAX_WRONG_COUNT or time.monotonic() > deadline:
            break
    return wrong_count, (
        f"expected every stat to return the inode of its name, got another inode "
        f"in {wrong_count} of {index + 1} rounds"
    )


run_case(race_renames)
