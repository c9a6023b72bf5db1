#!/usr/bin/python3
"""`node wait` returns only when every running controller votes, so another node may then stop.
A member that stopped in order votes again, and a rolling restart stalls no
peer.

Trigger: the etcd process of one controller hangs (SIGSTOP) while its node keeps running. 20 s
later an operator follows the rolling restart runbook on another controller: `node wait`, and a
restart only if that succeeds and `status` has no warning. --control leaves etcd running.
"""

import os
import signal
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check, run_wutong

RECOVERY_TIMEOUT = 60


def check_rolling_restart(cluster):
    active = cluster.find_active_controller(3)
    hung, restarted = (index for index in range(3) if index != active)
    if not IS_CONTROL_RUN:
        os.kill(cluster.find_child(hung, "etcd"), signal.SIGSTOP)
    time.sleep(20)
    wait_status = run_wutong(
        "node",
        "wait",
        "--timeout",
        5,
        "--config",
        cluster.get_config_path(restarted),
        check=False,
        timeout=30,
    ).returncode
    assert wait_status in (0, 1), f"node wait exited with {wait_status}"
    warnings = cluster.list_warning_codes(restarted)
    print(
        f"node wait: {wait_status}; health: {cluster.get_status(restarted)['health']}; "
        f"warnings: {warnings}"
    )
    if wait_status != 0 or {"CONTROLLER_NOT_VOTING", "CONTROLLER_DOWN", "MAJORITY_AT_RISK"} & set(
        warnings
    ):
        return (
            True,
            f"expected a warning or a working restart, got exit status {wait_status} and "
            f"{warnings}",
        )
    cluster.stop_node(restarted)
    cluster.start_node(restarted)
    time.sleep(4)  # The leases from before the restart expire.
    duration = cluster.measure_write(3, RECOVERY_TIMEOUT)
    print(cluster.get_status(3)["warnings"])
    return duration is not None, (
        f"expected node wait to fail or a write within {RECOVERY_TIMEOUT} s of the restart, "
        "got exit status 0 and "
        + (
            f"no write, with {cluster.list_warning_codes(3)}"
            if duration is None
            else f"a write in {duration} s"
        )
    )


run_check(check_rolling_restart, 5)
