#!/usr/bin/python3
"""sync returns only when the earlier writes are durable. It does on Linux 6.1, but not on 7.3.

Trigger: a program overwrites an open file while the other nodes are paused, and calls sync.
Control: the program calls syncfs instead.
"""

import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case


def check_waiting(cluster):
    (cluster.mounts[2] / "state").write_bytes(b"old")
    os.sync()  # The machine's other file systems then do not delay the program's call.
    writer = Program(path=cluster.mounts[2] / "state")
    writer.run_source("descriptor = os.open(path, os.O_WRONLY); os.write(descriptor, b'new')")
    function_name = "syncfs" if IS_CONTROL else "sync"
    with cluster.keep_nodes_paused(0, 1):
        result = writer.try_source(f"ctypes.CDLL(None).{function_name}(descriptor)", 5)
    return Verdict(
        bool(result.error),
        f"{function_name} to wait for a second disk",
        result.error or "an early return",
    )


run_case(check_waiting)
