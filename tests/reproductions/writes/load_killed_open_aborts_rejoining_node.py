#!/usr/bin/python3
"""A node that was only paused rejoins under the same mount, and a stalled caller can be killed.

Trigger: a workstation is paused until it is fenced, while one job has an unflushed write to a file
and others open that file with O_RDWR. When it resumes, a peer that has read the file is silent for
1.8 s, and the stalled openers are killed. --control leaves out that silence.
"""

import os
import signal
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

PEER_INDEX, WORKSTATION_INDEX = 3, 4
OPENER_COUNT = 16


def rejoin_after_killed_open(cluster):
    peer = Program(path=cluster.mounts[PEER_INDEX] / "frame")
    peer.run_source("path.write_bytes(b'old')")
    path = cluster.mounts[WORKSTATION_INDEX] / "frame"
    job, *openers = (Program(path=path) for _ in range(1 + OPENER_COUNT))
    job.run_source("descriptor = os.open(path, os.O_WRONLY); os.write(descriptor, b'new')")
    for opener in openers:
        opener.send_source("for _ in range(900): os.open(path, os.O_RDWR)")
    time.sleep(0.05)
    with cluster.keep_nodes_paused(WORKSTATION_INDEX):
        wait_for_fence(cluster, WORKSTATION_INDEX)
        assert peer.run_source("path.read_bytes()") == b"old"
        if not IS_CONTROL:
            cluster.pause_node(PEER_INDEX)
    resume_time = time.monotonic() + 1.8
    time.sleep(0.1)
    for opener in openers:
        os.kill(opener.pid, signal.SIGKILL)
    time.sleep(resume_time - time.monotonic())
    cluster.resume_node(PEER_INDEX)

    result = job.try_source("os.close(descriptor)", 20)
    log_lines = cluster.read_log(WORKSTATION_INDEX).splitlines()
    aborts = [line for line in log_lines if "critical" in line]
    contents = peer.run_source("path.read_bytes()")
    return Verdict(
        not result.error and not aborts and contents == b"new",
        "a successful close, b'new' and no abort",
        f"{result.error or 'a successful close'}, {contents} and {aborts or 'no abort'}",
    )


run_case(
    rejoin_after_killed_open,
    5,
    settings={f"{index}:has_disk": False for index in (PEER_INDEX, WORKSTATION_INDEX)},
)
