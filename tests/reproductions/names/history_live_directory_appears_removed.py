#!/usr/bin/python3
"""A descriptor of a directory that exists and has a file lists nothing, after an rmdir on its node
has removed another directory.

Trigger, without any fault: peers keep exchanging a directory that has a file with an empty one,
while node 0 has the first one open and calls rmdir on one of the two names. Only the empty one
can be removed. With --control, node 0 calls stat instead of rmdir.
"""

import contextlib
import ctypes
import multiprocessing
import os
import random
import time

import search_path  # noqa: F401

from history_support import run_case

LIBC = ctypes.CDLL(None)
AT_FDCWD, RENAME_EXCHANGE = -100, 2
NAMES = ("current", "previous")


def exchange_directories(mount):
    while True:
        for name in NAMES:
            with contextlib.suppress(FileExistsError):
                os.mkdir(mount / name)
        while (
            LIBC.renameat2(
                AT_FDCWD,
                bytes(mount / NAMES[0]),
                AT_FDCWD,
                bytes(mount / NAMES[1]),
                RENAME_EXCHANGE,
            )
            == 0
        ):
            pass


def remove_during_exchanges(cluster, is_control):
    mount = cluster.mounts[0]
    (mount / NAMES[0]).mkdir()
    (mount / NAMES[0] / "frame").touch()
    inode = (mount / NAMES[0]).stat().st_ino
    for peer_mount in cluster.mounts[1:]:
        multiprocessing.Process(target=exchange_directories, args=(peer_mount,)).start()
    deadline, round_count, names = time.monotonic() + (25 if is_control else 50), 0, ["frame"]
    while names == ["frame"] and time.monotonic() < deadline:
        try:
            descriptor = os.open(mount / random.choice(NAMES), os.O_DIRECTORY)
        except OSError:
            continue
        if os.fstat(descriptor).st_ino == inode:
            round_count += 1
            with contextlib.suppress(OSError):
                (os.stat if is_control else os.rmdir)(mount / random.choice(NAMES))
            names = os.listdir(descriptor)
        os.close(descriptor)
    return names != ["frame"], (
        f"expected the open directory to list ['frame'], got {names} in round {round_count}"
    )


run_case(remove_during_exchanges)
