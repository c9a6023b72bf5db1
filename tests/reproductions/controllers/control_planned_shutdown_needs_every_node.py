#!/usr/bin/python3
"""The cluster works without one machine. docs/membership.md#write-sets names a
planned shutdown as a case in which a merge proceeds without an absent replica.

Trigger: an idle, healthy cluster is shut down as in the runbook: the storage nodes, and then the
controllers. One storage node does not boot afterwards. --control boots all.
"""

import signal
import subprocess
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, is_process_running, run_check, send_signal, wait_until

RECOVERY_TIMEOUT = 60  # Exceeds the 30 s for which a merge waits for an absent replica.
CONTROLLERS, STORAGE_NODES = [0, 1, 2], [3, 4, 5, 6, 7]


def check_restart(cluster):
    names = [f"frame{index}.{number}" for index in STORAGE_NODES for number in range(40)]
    for name in names:
        (cluster.mounts[int(name[5])] / name).write_text("closed")
    time.sleep(10)
    for indexes in (STORAGE_NODES, CONTROLLERS):
        pids = list(map(cluster.get_pid, indexes))
        send_signal(pids, signal.SIGTERM)
        wait_until(lambda: not any(map(is_process_running, pids)), 45)
    timed_out_nodes = [
        index for index in STORAGE_NODES if "stopped before leaving" in cluster.read_log(index)
    ]
    absent_node = None if IS_CONTROL_RUN else (timed_out_nodes or STORAGE_NODES)[-1]
    print(f"the stop timed out on the storage nodes {timed_out_nodes}; absent node: {absent_node}")
    for index in CONTROLLERS + STORAGE_NODES:
        if index != absent_node:
            cluster.start_node(index)
    reader = cluster.start_process(
        ["cat", *(cluster.mounts[0] / name for name in names)], stdout=subprocess.PIPE
    )
    try:
        result = f"{reader.communicate(timeout=RECOVERY_TIMEOUT)[0].count(b'closed')} files"
    except subprocess.TimeoutExpired:
        result = f"a stall, with {cluster.get_status(0)['warnings'][:1]}"
    return (
        result == f"{len(names)} files",
        f"expected {len(names)} files within {RECOVERY_TIMEOUT} s, got {result}",
    )


run_check(
    check_restart,
    8,
    {f"{index}:has_disk": False for index in CONTROLLERS} | {"stop_timeout_seconds": 10},
)
