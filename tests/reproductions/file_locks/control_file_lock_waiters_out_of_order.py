#!/usr/bin/python3
"""Nodes that wait for one range are served in order of arrival.

Trigger: no fault. A lock is held for 12 s; one node waits from 0 s and another from 4 s.
--control releases it after 8 s.
"""

import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check
from remote_interpreter import RemoteInterpreter

LOCK = "fcntl.flock(file, fcntl.LOCK_EX)"


def check_order(cluster):
    (cluster.mounts[0] / "lock").touch()
    holder, first, second = (RemoteInterpreter(mount / "lock") for mount in cluster.mounts)
    cluster.processes += [holder.process, first.process, second.process]
    assert holder.evaluate_expression(LOCK) == "None"
    first.send_expression(LOCK)
    time.sleep(4)
    second.send_expression(LOCK)
    time.sleep(4 if IS_CONTROL_RUN else 8)
    assert holder.evaluate_expression("fcntl.flock(file, fcntl.LOCK_UN)") == "None"
    winners = [
        name
        for name, waiter in {"first": first, "second": second}.items()
        if waiter.read_result(2) == "None"
    ]
    return winners == ["first"], f"expected the lock to go to ['first'], got {winners}"


run_check(check_order, 3)
