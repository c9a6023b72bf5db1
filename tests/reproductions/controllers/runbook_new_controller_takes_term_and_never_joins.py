#!/usr/bin/python3
"""A replacement controller becomes the active one before it has joined, and then never joins.

Trigger: node2 is removed and replaced at the same address, as the runbook says. While it starts,
the node processes of the other two controllers pause for 1.9 s, so it takes the term. Its list of
controllers lacks its own address. (A power loss before its first start, or a pause of only the
active controller, does the same in some runs.) The control omits the pause.
"""

import signal
import threading
import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    create_cluster,
    run_scenario,
    poll_until,
)


def replace_controller(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 4, "stop_timeout_seconds=2")
    survivors, replaced = machines[:2], machines[2]
    replaced.stop_node()
    assert poll_until(
        lambda: machines[0].try_command("node", "remove", replaced.name).returncode == 0, 20
    ), "node remove failed"
    replaced.erase_system_disk()
    replaced.disk_path.unlink()
    replaced.configure_node(machines[0].issue_token(), "is_controller=true")
    time.sleep(4)  # The members restart to trust the new key.
    machines[0].wait_for_health()

    for survivor in [] if IS_CONTROL else survivors:
        survivor.signal_node(signal.SIGSTOP)
        threading.Timer(1.9, survivor.signal_node, [signal.SIGCONT]).start()
    replaced.start_node()
    if replaced.try_command("node", "wait", "--timeout", 40).returncode != 0:
        raise PromiseBroken(
            f"expected node2 to join within 40 s, got {replaced.describe_status()} there, and on "
            f"node0 {machines[0].describe_status()} with the active controller at "
            f"{machines[0].get_status().get('active_controller')}"
        )
    return "expected node2 to join within 40 s, got that"


run_scenario(replace_controller)
