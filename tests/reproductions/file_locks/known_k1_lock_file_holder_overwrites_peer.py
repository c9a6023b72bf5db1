#!/usr/bin/python3
"""File locks exclude across nodes, and a node that wakes overwrites no newer write.

Trigger: a program on node 2 takes flock on list.lock and reads the file list. The node is paused
until it is fenced. A program on node 0 takes the lock and adds a line. Node 2 resumes, and its
program replaces the list; every call succeeds, and the peer's line is lost. With --restart, the
node is stopped in order and started instead.
Control: no pause.
"""

import sys

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

READ_LIST = """
lock_file = open(mount / 'list.lock', 'a')
fcntl.flock(lock_file, fcntl.LOCK_EX)
lines = (mount / 'list').read_text()
"""
WRITE_LIST = """
(mount / name).write_text(f'{lines}{name}\\n')
(mount / name).rename(mount / 'list')
"""
UNLOCK = "lock_file.close()"


def check_exclusion(cluster):
    (cluster.mounts[0] / "list").touch()
    (cluster.mounts[0] / "list.lock").touch()
    holder = Program(mount=cluster.mounts[2], name="holder")
    peer = Program(mount=cluster.mounts[0], name="peer")
    holder.run_source(READ_LIST)
    start_fault, end_fault = (
        (cluster.stop_node, cluster.start_node)
        if "--restart" in sys.argv
        else (cluster.pause_node, cluster.resume_node)
    )
    if not IS_CONTROL:
        start_fault(2)
    peer.send_source(READ_LIST + WRITE_LIST + UNLOCK)
    peer_result = peer.read_result(10)
    if not IS_CONTROL:
        end_fault(2)
    holder_result = holder.try_source(WRITE_LIST)
    print(f"update by the holder: {holder_result}; close of its lock: {holder.try_source(UNLOCK)}")
    results = {"holder": holder_result, "peer": peer_result or peer.read_result()}
    expected_lines = [name for name, result in results.items() if not result.error]
    lines = (cluster.mounts[1] / "list").read_text().split()
    return Verdict(set(expected_lines) <= set(lines), f"the lines {expected_lines}", lines)


run_case(check_exclusion)
