#!/usr/bin/python3
"""`sync -f` fails if its node exits during the call, and the write that it covered is lost.

Trigger: a process has written to an open file, and `sync -f` waits for the paused storage nodes.
Its node is then killed, or with --stop gets SIGTERM. With --control, the storage nodes resume
first, and the node is killed after the call has returned.
"""

import os
import signal
import subprocess
import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

SIZE = 100_000


def check_syncfs(cluster):
    writer = Program(path=cluster.mounts[3] / "log")
    writer.run_source("descriptor = os.open(path, os.O_CREAT | os.O_WRONLY); os.fsync(descriptor)")
    writer.run_source(f"os.write(descriptor, b'x' * {SIZE})")
    with cluster.keep_nodes_paused(0, 1, 2):
        caller = subprocess.Popen(["sync", "-f", cluster.mounts[3] / "log"])
        time.sleep(0.5)
        if not IS_CONTROL:
            os.kill(cluster.get_pid(3), signal.SIGTERM if "--stop" in sys.argv else signal.SIGKILL)
            while cluster.is_node_running(3):
                time.sleep(0.05)
    exit_status = caller.wait(60)
    if IS_CONTROL:
        cluster.kill_nodes(3)
    stored_size = len((cluster.mounts[0] / "log").read_bytes())
    return Verdict(
        exit_status != 0 or stored_size == SIZE,
        f"an error or {SIZE} bytes",
        f"exit status {exit_status} and {stored_size} bytes",
    )


run_case(check_syncfs, 4, settings={"3:has_disk": False, "stop_timeout_seconds": 5})
