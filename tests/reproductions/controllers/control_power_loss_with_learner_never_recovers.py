#!/usr/bin/python3
"""After a power loss of the whole cluster, the controllers form a quorum by themselves.

Trigger: the power fails while one restarted controller is an etcd learner. Every machine then
boots with an intact disk. --control lets that controller become a voter before the power loss.
"""

import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check, wait_until

RECOVERY_TIMEOUT = 60
LEARNER = 1


def check_recovery(cluster):
    deadline = time.monotonic() + 100
    for attempt in range(1, 7):
        cluster.kill_nodes(LEARNER)
        join_count = cluster.read_log(LEARNER).count("as a learner")
        cluster.launch_node(LEARNER)
        wait_until(lambda: cluster.read_log(LEARNER).count("as a learner") > join_count, 30, 0.002)
        wait_until((cluster.get_data_directory(LEARNER) / "etcd/data/member/wal").exists, 30, 0.002)
        if IS_CONTROL_RUN:
            cluster.wait_for_recovery(60)
        cluster.pause_node(LEARNER)
        cluster.kill_machines(LEARNER, 0, 2, 3, 4)
        for index in (LEARNER, 3, 4, 0, 2):
            cluster.launch_node(index)
            time.sleep(1)
        duration = cluster.measure_write(3, RECOVERY_TIMEOUT)
        print(f"power loss {attempt}: write duration {duration}", flush=True)
        if duration is None:
            print(cluster.get_status(3)["warnings"])
            return False, (
                f"expected a write within {RECOVERY_TIMEOUT} s after all 5 machines booted, "
                f"got none, with {cluster.list_warning_codes(3)}"
            )
        if time.monotonic() > deadline:
            break
        cluster.wait_for_recovery(60)
    return True, f"expected a recovery after each power loss, got {attempt} of {attempt}"


run_check(check_recovery, 5)
