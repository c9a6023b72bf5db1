#!/usr/bin/python3
"""A former lock holder whose main thread has ended overwrites a peer's closed data.

Trigger: a program's main thread ends with pthread_exit(3), and its worker thread takes a flock. The
node is paused until it is fenced, and a peer takes the lock and writes the guarded file. With
--control, the main thread waits for the worker.
"""

import fcntl
import subprocess
import sys

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, wait_for_fence

HOLDER = """
import ctypes, fcntl, os, sys, threading
def write_under_lock():
    fcntl.flock(os.open("lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
    print("locked", flush=True)
    input()
    try:
        with open("state", "w") as file:
            file.write("stale")
    finally:
        os._exit(0)
worker = threading.Thread(target=write_under_lock)
worker.start()
worker.join() if sys.argv[1] == "join" else ctypes.CDLL(None).pthread_exit(None)
"""


def check_state(cluster):
    (cluster.mounts[0] / "lock").touch()
    holder = subprocess.Popen(
        [sys.executable, "-c", HOLDER, "join" if IS_CONTROL else "exit"],
        cwd=cluster.mounts[3],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert holder.stdout.readline() == "locked\n"
    state_path = cluster.mounts[0] / "state"
    with cluster.keep_nodes_paused(3):
        wait_for_fence(cluster, 3)
        with open(cluster.mounts[0] / "lock") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            state_path.write_text("peer")
    cluster.wait_for_recovery(60)
    holder.communicate("\n", timeout=60)
    return Verdict(state_path.read_text() == "peer", "'peer'", repr(state_path.read_text()))


run_case(check_state, 4, settings={"3:has_disk": False})
