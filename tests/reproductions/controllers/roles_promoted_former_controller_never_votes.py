#!/usr/bin/python3
"""A former controller that is promoted again starts the etcd data of a replaced store.

node0 gives its role to node3, and keeps lib/etcd. node1 and node2 are lost, and node3 takes over.
node4 and node0 are promoted as in "Replace a key". node0's saved map is current, and the members
of the new store count as kJoining, so MayVoteWithSavedData trusts the old data. The member then
asks only its former peers, and never learns that the cluster does not list it.

Trigger: `node start` follows `node rekey` at once, before node3's etcd trusts the new key.
--control waits 4 s between them.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    Machine,
    PromiseBroken,
    create_cluster,
    run_in_parallel,
    run_scenario,
    poll_until,
)


def promote_node(machine: Machine, controller: Machine) -> None:
    machine.stop_node()
    machine.set_config_key("is_controller", True)
    machine.run_command("node", "rekey", controller.issue_token())
    time.sleep(4 if IS_CONTROL else 0)
    machine.start_node()


def promote_former_controller(root_directory: Path) -> str:
    settings = ["has_disk=false", "is_controller=true"]
    machines = create_cluster(
        root_directory, 5, "stop_timeout_seconds=3", disk_size="128M",
        machine_settings={1: settings, 2: settings},
    )
    former, successor = machines[0], machines[3]
    former.stop_node()
    former.set_config_key("is_controller", False)
    former.start_node()
    promote_node(successor, machines[1])
    successor.wait_for_health()

    run_in_parallel(Machine.kill_node, machines[1:3])
    successor.stop_node()
    successor.run_command("node", "take-over", "--other-controllers-are-lost")
    successor.start_node()
    for name in ("node1", "node2"):
        assert poll_until(
            lambda: successor.try_command("node", "remove", name).returncode == 0, 70
        ), f"{name} was not removed within 70 s"
    successor.wait_for_health()

    promote_node(machines[4], successor)
    time.sleep(3)
    log_size = len(former.read_log())
    promote_node(former, successor)
    if former.try_command("node", "wait", "--timeout", 60).returncode != 0:
        events = [
            line.split(" ", 2)[2] for line in former.read_log()[log_size:].splitlines()
            if "etcd member" in line
        ]
        raise PromiseBroken(
            f"expected three voting controllers within 60 s, got {successor.describe_status()}; "
            f"node0 logged {events}"
        )
    return "expected three voting controllers, got them"


run_scenario(promote_former_controller, timeout=280)
