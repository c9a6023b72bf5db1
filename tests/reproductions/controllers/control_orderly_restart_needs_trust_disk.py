#!/usr/bin/python3
"""A member that stopped in order votes at once. docs/controllers.md asks for `node trust-disk` only
after a crash.

Trigger: one of three controllers is down. A second one is stopped in order and started again
with its unchanged disk. --control starts the first one before that restart.
"""

import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, Publisher, run_check

RECOVERY_TIMEOUT = 60


def check_restart(cluster):
    Publisher(cluster, 3)
    cluster.stop_node(2)
    if IS_CONTROL_RUN:
        cluster.start_node(2)
        cluster.wait_for_recovery(30)
    for attempt in range(1, 5):
        assert cluster.measure_write(1, 20) is not None, "no write before the restart"
        time.sleep(2)
        cluster.stop_node(1)
        cluster.start_node(1)
        time.sleep(4)  # The leases from before the restart expire.
        duration = cluster.measure_write(3, RECOVERY_TIMEOUT)
        print(f"restart {attempt}: write duration {duration}", flush=True)
        if duration is None:
            print(cluster.get_status(3)["warnings"])
            return False, (
                f"expected a write within {RECOVERY_TIMEOUT} s with 2 of 3 controllers "
                "running and no "
                f"crash, got none, with {cluster.list_warning_codes(3)}"
            )
    return True, "expected a write after each restart, got 4 of 4"


run_check(check_restart, 6, {f"{index}:has_disk": False for index in range(3)})
