#!/usr/bin/python3
"""VIS-1, P1: a pause causes no wrong answer for programs that map a file under a lock.

Two processes increment a counter: create a lock file with O_EXCL, read, store, unlink the lock
file, and fsync. The first stores through a mapping. Trigger: its node pauses for longer than its
lease just after the unlink. The second takes the lock and reads the old value. The first node
rejoins and writes the page back while the second has the lock, which then overwrites it. Every call
succeeds. --flock uses flock(2) on the lock file. --control makes the first process use pwrite.
"""

import fcntl
import mmap
import multiprocessing
import os
import sys

import search_path  # noqa: F401
from history_support import run_case, wait_until_healthy


def run_steps(directory, uses_mapping, connection):
    descriptor = os.open(directory / "counter", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 1) if uses_mapping else None
    values = []

    def store_value():
        data = bytes([values[-1] + 1])
        if uses_mapping:
            mapping[:] = data
        else:
            os.pwrite(descriptor, data, 0)

    steps = {
        "lock": lambda: (directory / "lock").touch(exist_ok=False),
        "read": lambda: values.append(os.pread(descriptor, 1, 0)[0]),
        "store": store_value,
        "unlock": (directory / "lock").unlink,
        "fsync": lambda: os.fsync(descriptor),
        "close": lambda: os.close(descriptor),
    }
    if "--flock" in sys.argv:
        lock = os.open(directory / "lock", os.O_WRONLY | os.O_CREAT)
        steps["lock"] = lambda: fcntl.flock(lock, fcntl.LOCK_EX)
        steps["unlock"] = lambda: fcntl.flock(lock, fcntl.LOCK_UN)
    while names := connection.recv():
        try:
            for name in names:
                steps[name]()
            connection.send(True)
        except OSError as error:
            print(f"{uses_mapping=}: {name} failed with {error!r}")
            connection.send(False)


class Writer:
    def __init__(self, directory, uses_mapping):
        self.connection, child = multiprocessing.Pipe()
        multiprocessing.Process(target=run_steps, args=(directory, uses_mapping, child)).start()

    def call_steps(self, *names):
        self.connection.send(names)
        return self.connection.recv()


def increment_across_fence(cluster, is_control):
    wait_until_healthy(cluster)
    (cluster.mounts[0] / "counter").write_bytes(b"\0")
    second = Writer(cluster.mounts[0], uses_mapping=False)
    assert second.call_steps("read")
    first = Writer(cluster.mounts[3], uses_mapping=not is_control)
    assert first.call_steps("lock", "read", "store", "unlock")
    cluster.pause_node(3)
    assert second.call_steps("lock", "read")
    cluster.resume_node(3)
    expected = first.call_steps("fsync", "close")
    expected += second.call_steps("store", "unlock", "fsync", "close")
    value = (cluster.mounts[2] / "counter").read_bytes()[0]
    return value < expected, f"expected {expected} acknowledged increments, got {value}"


run_case(increment_across_fence, node_count=4)
