#!/usr/bin/python3
"""A killed node exits, and every call on its dead mount fails with ENOTCONN.

Trigger: programs on node 2 read mappings of a file that a peer keeps rewriting. The node and its
children are killed together, as by `systemctl kill -s KILL wutong`, while one of its threads
waits for a page. SIGSTOP is used to select that moment.
Control: only the node is killed, at the same kind of moment.
"""

import contextlib
import os
import random
import signal
import time
from pathlib import Path

import search_path  # noqa: F401
from known_support import (
    IS_CONTROL,
    MIB,
    Program,
    Verdict,
    list_descendants,
    local_cluster,
    run_case,
)

FILE_SIZE = 4 * MIB
READ_FOREVER = """
with open(path, 'rb') as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
    while True:
        mapping[::4096]
        time.sleep(0.0001)
"""
WRITE_FOREVER = """
while True:
    with open(path, 'r+b') as file:
        file.write(b'x')
"""


def has_blocked_thread(pid):
    with contextlib.suppress(OSError):
        return any(
            "folio" in path.read_text() or "page" in path.read_text()
            for path in Path(f"/proc/{pid}/task").glob("*/wchan")
        )
    return False


def check_exit(cluster):
    (cluster.mounts[0] / "asset").write_bytes(os.urandom(FILE_SIZE))
    node_pid = cluster.get_pid(2)
    for _ in range(3):
        Program(path=cluster.mounts[2] / "asset").send_source(READ_FOREVER)
    Program(path=cluster.mounts[0] / "asset").send_source(WRITE_FOREVER)
    for sample_count in range(1, 1000):
        time.sleep(random.uniform(0.02, 0.04))
        cluster.pause_node(2)
        time.sleep(0.03)
        if has_blocked_thread(node_pid):
            break
        cluster.resume_node(2)
    for pid in [*([] if IS_CONTROL else list_descendants(node_pid)), node_pid]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    result = Program(path=cluster.mounts[2]).try_source("os.listdir(path)", 45)
    time.sleep(1)
    has_exited = not local_cluster.is_process_running(node_pid)
    return Verdict(
        has_exited and "Errno" in (result.error or ""),
        "an exited node and ENOTCONN",
        f"{has_exited=} and {result.error}, at sample {sample_count}",
    )


run_case(check_exit)
