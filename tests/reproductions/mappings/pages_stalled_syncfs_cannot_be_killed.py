#!/usr/bin/python3
"""SIGKILL releases a `sync -f` that is stalled by an outage.

Trigger: a node has an open file with a buffered write, the storage nodes are paused, and another
process runs `sync -f MOUNT`. With --control, it runs `sync FILE`, which calls fsync.
"""

import subprocess
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

KILL_TIMEOUT = 5


def check_kill(cluster):
    path = cluster.mounts[3] / "log"
    writer = Program(path=path)
    writer.run_source("descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o644)")
    writer.run_source("os.write(descriptor, b'a'); os.fsync(descriptor)")
    writer.run_source("os.write(descriptor, b'b')")  # The first write after a flush needs the log.
    with cluster.keep_nodes_paused(0, 1, 2):
        caller = subprocess.Popen(["sync", path] if IS_CONTROL else ["sync", "-f", path])
        time.sleep(1)
        assert caller.poll() is None, "the call has not stalled"
        caller.kill()
        try:
            result = f"exit status {caller.wait(KILL_TIMEOUT)}"
        except subprocess.TimeoutExpired:
            with open(f"/proc/{caller.pid}/wchan") as file:
                result = f"a process that still waits in {file.read()}"
        return Verdict(caller.returncode is not None, f"an exit within {KILL_TIMEOUT} s", result)


run_case(check_kill, 4, settings={"3:has_disk": False})
