#!/usr/bin/python3
"""SIGKILL releases a sync that waits for a stalled commit, and the node completes that commit.

Trigger: a program writes an open file while the other nodes are paused. A sync is then killed.
Control: there is no sync.
"""

import os
import subprocess
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

SIZE = 1_500_000


def check_kill(cluster):
    writer = Program(path=cluster.mounts[2] / "frame", data=b"x" * SIZE)
    writer.run_source("file = open(path, 'wb', buffering=0); file.write(data)")
    os.sync()  # The machine's other file systems then do not delay the next call.
    writer.run_source("file.write(data)")
    with cluster.keep_nodes_paused(0, 1):
        caller = subprocess.Popen(["sleep", "60"] if IS_CONTROL else ["sync"])
        time.sleep(1)
        caller.kill()
        exit_status = caller.wait(10)
    writer.run_source("file.close()")
    size = (cluster.mounts[0] / "frame").stat().st_size
    return Verdict(
        (exit_status, size) == (-9, 2 * SIZE),
        f"exit status -9 and {2 * SIZE} bytes",
        f"exit status {exit_status} and {size} bytes",
    )


run_case(check_kill)
