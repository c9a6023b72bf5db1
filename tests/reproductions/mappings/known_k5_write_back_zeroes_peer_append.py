#!/usr/bin/python3
"""If a peer has changed a dirty page, its write-back is refused and the peer's bytes stay.

Trigger: node 1 appends and closes. Node 0 then opens the file, maps it, stores to its last page
and closes it. Meanwhile, threads on node 0 that are often preempted call stat, and so apply old
sizes late. The case runs in a QEMU guest with preempt=full unless --this-kernel is given.
Control: no thread calls stat.
"""

import os
import random
import subprocess
import time

import search_path  # noqa: F401
from known_support import (
    IS_CONTROL,
    Program,
    Verdict,
    compile_program,
    enter_preemptible_kernel,
    run_case,
)

SECONDS = 90
APPEND_AND_STORE = """
from campaign.mappings import copy_memory
count = 0
zero_offset = -1
while zero_offset < 0 and time.monotonic() < deadline:
    count += 1
    with open(peer_path, 'ab', buffering=0) as file:
        file.write(b'x' * 8)
    try:
        with open(path, 'r+b', buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
            offset = (len(mapping) - 1) // 4096 * 4096
            with memoryview(mapping)[offset:offset + 1] as destination:
                copy_memory(b'y', destination)
            time.sleep(0.001)
            mapping.flush()
    except OSError:
        pass
    zero_offset = peer_path.read_bytes().find(0)
"""


def check_appends(cluster):
    path, peer_path = (mount / "log" for mount in cluster.mounts[:2])
    peer_path.write_bytes(b"x")
    if not IS_CONTROL:
        subprocess.Popen(
            [
                compile_program(cluster, "known_stat_loop.c"),
                path,
                str(random.choice(list(os.sched_getaffinity(0)))),
            ]
        )
    program = Program(path=path, peer_path=peer_path, deadline=time.monotonic() + SECONDS)
    program.run_source(APPEND_AND_STORE, SECONDS + 40)
    count, zero_offset = program.run_source("count, zero_offset")
    return Verdict(
        zero_offset < 0,
        "no zero byte",
        f"{f'one at offset {zero_offset}' if zero_offset >= 0 else 'none'} in {count} appends",
    )


enter_preemptible_kernel()
run_case(check_appends, 2, "128M")
