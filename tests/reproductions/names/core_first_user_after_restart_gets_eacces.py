#!/usr/bin/python3
"""After a node's restart, an ordinary user's open of a world-readable file fails with EACCES.

Trigger: a node is restarted in order. Four jobs of an ordinary user repeat an open while it
gives ENOTCONN, so they all wait on the new mount until the node has joined. With --control, only
one job waits.
"""

import errno
import os
import time

import search_path  # noqa: F401

from history_support import run_case, start_call, wait_until_healthy

ROUND_COUNT = 8
JOB_COUNT = 4
USER_ID = 4321
RESTARTED_NODE = 3


def open_after_restart(path):
    """Returns "ok", or the name of the first errno other than ENOTCONN."""
    os.setuid(USER_ID)
    while True:
        try:
            os.close(os.open(path, os.O_RDONLY))
            return "ok"
        except OSError as error:
            if error.errno != errno.ENOTCONN:
                return errno.errorcode[error.errno]
        time.sleep(0.002)


def restart_under_jobs(cluster, is_control):
    os.umask(0o022)
    (cluster.mounts[0] / "scene.usd").write_text("scene")
    path = cluster.mounts[RESTARTED_NODE] / "scene.usd"
    assert start_call(open_after_restart, path)() == "ok"
    errors = []
    for _ in range(ROUND_COUNT):
        cluster.stop_node(RESTARTED_NODE)
        calls = [
            start_call(open_after_restart, path) for _ in range(1 if is_control else JOB_COUNT)
        ]
        cluster.launch_nodes(RESTARTED_NODE)
        outcomes = [get_outcome() for get_outcome in calls]
        print(outcomes)
        errors += [outcome for outcome in outcomes if outcome != "ok"]
        wait_until_healthy(cluster)
    return errors, f"expected no error after {ROUND_COUNT} restarts, got {errors or 'none'}"


run_case(restart_under_jobs, node_count=4)
