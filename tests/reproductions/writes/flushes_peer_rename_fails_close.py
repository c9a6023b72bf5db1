#!/usr/bin/python3
"""After a crash, a peer's rename makes the close of scattered writes rewrite the whole file.

Node 3 writes and closes 1 GiB. Node 0 overwrites 8 KiB in every 4 MiB, and node 3 then crashes.
The cluster is 75% full, except with --large-disks.
Trigger: node 1 renames the file before the close. Control: node 0 renames it.
"""

import os
import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, wait_for_fence


def check_close(cluster):
    chunk = os.urandom(MIB)
    (cluster.mounts[0] / "image").touch()
    with open(cluster.mounts[3] / "image", "ab", 0) as file:
        for _ in range(1024):
            file.write(chunk)
    writer = Program(path=cluster.mounts[0] / "image")
    writer.run_source("descriptor = os.open(path, os.O_WRONLY)")
    writer.run_source("for index in range(256): os.pwrite(descriptor, b's' * 8192, index << 22)")
    time.sleep(6)
    mount = cluster.mounts[0 if IS_CONTROL else 1]
    (mount / "image").rename(mount / "renamed")
    cluster.kill_nodes(3)
    wait_for_fence(cluster, 3)
    start_time = time.monotonic()
    error = writer.try_source("os.close(descriptor)").error
    duration = time.monotonic() - start_time
    byte_count = cluster.get_metrics(0).get("fs_rewritten_bytes_total", 0)
    return Verdict(
        duration < 6 and not error,
        "a close in under 6 s and no error",
        f"{byte_count // MIB} MiB rewritten in {duration:.1f} s and {error or 'no error'}",
    )


# One failure domain keeps the replicas of node 0's own groups off node 3.
SETTINGS = {f"{index}:failure_domain": "rack" for index in (0, 3)}
run_case(check_close, 4, "2G" if "--large-disks" in sys.argv else "680M", SETTINGS, timeout=60)
