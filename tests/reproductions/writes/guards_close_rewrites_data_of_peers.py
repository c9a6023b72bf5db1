#!/usr/bin/python3
"""After a crash, the close of a file to which a program has added 16 KiB rewrites a peer's data.

Programs on three nodes each append 8 KiB to one file. A fourth node then appends 1 GiB and closes
the file, and each program appends another 8 KiB and closes it. With --small-disks, the cluster is
75% full, and the rewrite makes `close` fail with ENOSPC.
Trigger: the fourth node crashes before the second appends.
Control: no crash.
"""

import os
import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, wait_for_fence


def check_closes(cluster):
    writers = [Program(path=mount / "log") for mount in cluster.mounts[:3]]
    for writer in writers:
        writer.run_source("log = open(path, 'ab', 0); log.write(b's' * 8192)")
    chunk = os.urandom(MIB)
    with open(cluster.mounts[3] / "log", "ab", 0) as file:
        for _ in range(1024):
            file.write(chunk)
    if not IS_CONTROL:
        cluster.kill_nodes(3)
        wait_for_fence(cluster, 3)
    start_time = time.monotonic()
    results = [writer.try_source("log.write(b'e' * 8192); log.close()") for writer in writers]
    duration = time.monotonic() - start_time
    errors = [result.error for result in results if result.error]
    byte_count = sum(
        cluster.get_metrics(index).get("fs_rewritten_bytes_total", 0) for index in range(3)
    )
    return Verdict(
        byte_count < 32 * MIB and not errors,
        "a rewrite of under 32 MiB and no error",
        f"{byte_count // MIB} MiB in {duration:.1f} s and {errors or 'no error'}",
    )


run_case(check_closes, 4, "680M" if "--small-disks" in sys.argv else "2G")
