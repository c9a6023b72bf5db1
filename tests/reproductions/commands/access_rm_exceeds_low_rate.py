#!/usr/bin/python3
"""`wutong rm --rate 10` removes 200 files at once.

Trigger: a rate below the batch size of 256 names, with all files in one directory.
Control: each file is an argument, and so a batch of its own.
"""

import time

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case


def check_rate(workspace):
    cluster = workspace.start_cluster(2)
    tree = cluster.mounts[0] / "tree"
    tree.mkdir()
    paths = [tree / str(index) for index in range(200)]
    for path in paths:
        path.touch()
    start_time = time.monotonic()
    cluster.run_wutong("rm", "-r", "--rate", 10, *(paths if IS_CONTROL else [tree]))
    seconds = time.monotonic() - start_time
    return seconds >= 15, "at least 15 s for 200 files at 10 files/s", f"{seconds:.2f} s"


run_case(check_rate)
