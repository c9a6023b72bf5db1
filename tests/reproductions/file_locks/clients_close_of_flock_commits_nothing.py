#!/usr/bin/python3
"""DUR-1: the writes under an exclusive file lock are durable when its release returns.

A program takes a flock on a lock file, writes another file, and releases the lock. Its node then
crashes. Trigger: the release is the last close(2) of the lock's descriptor. With --same-file, the
lock is on a read-only descriptor of the written file. --control calls LOCK_UN before the close.
"""

import sys

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case


def check_guarded_write(cluster):
    for name in ("lock", "data"):
        (cluster.mounts[0] / name).write_bytes(b"old")
    program = Program(
        lock_path=cluster.mounts[3] / ("data" if "--same-file" in sys.argv else "lock"),
        data_path=cluster.mounts[3] / "data",
        node_pid=cluster.get_pid(3),
        is_control=IS_CONTROL,
    )
    program.run_source(
        "data = os.open(data_path, os.O_WRONLY)\n"
        "with open(lock_path) as lock:\n"
        "    fcntl.flock(lock, fcntl.LOCK_EX)\n"
        "    os.write(data, b'new')\n"
        "    if is_control:\n"
        "        fcntl.flock(lock, fcntl.LOCK_UN)\n"
        "os.kill(node_pid, 9)"
    )
    contents = (cluster.mounts[0] / "data").read_bytes()
    return Verdict(contents == b"new", b"new", contents)


run_case(check_guarded_write, node_count=4)
