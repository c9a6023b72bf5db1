#!/usr/bin/python3
"""After the loss of the rack that has the controllers, no command brings the cluster back.

Trigger: the first three machines, which become the controllers by default, share a rack, and no
warning says so. The rack is lost. Every group has a replica in another rack, and every node has
the map. The operator makes node3 a controller, and takes over on it. The control keeps node2's
system disk, and takes over there.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    KIB,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_in_parallel,
    run_scenario,
    poll_until,
    write_files,
)


def lose_controller_rack(root_directory: Path) -> str:
    domains = {
        index: [f"failure_domain=rack{rack}"] for index, rack in enumerate([1, 1, 1, 2, 3, 4])
    }
    machines = create_cluster(root_directory, 6, "stop_timeout_seconds=3", machine_settings=domains)
    files = write_files(machines, "shot", 100, 50 * KIB)
    time.sleep(6)
    status_before = machines[0].describe_status()
    run_in_parallel(Machine.kill_node, machines[:3])
    survivors = machines[2 if IS_CONTROL else 3:]
    successor = survivors[0]
    run_in_parallel(Machine.stop_node, survivors)
    for machine in machines[:3]:
        machine.disk_path.unlink()
    for machine in survivors:
        machine.set_config_key("controllers", [f"{successor.host}:7400"])
    successor.set_config_key("is_controller", True)
    successor.try_command("node", "take-over", "--other-controllers-are-lost")
    run_in_parallel(lambda machine: machine.try_command("node", "start"), survivors)

    def count_running_nodes() -> int:
        return sum(node["state"] == "up" for node in successor.get_status().get("nodes", []))

    poll_until(
        lambda: not successor.is_node_running() or count_running_nodes() == len(survivors), 60, 1
    )
    if not successor.is_node_running():
        raise PromiseBroken(
            f"expected a recovery from the loss of one rack after {status_before}, got "
            f"{successor.read_log().splitlines()[-1]!r} and from 'wutong token' "
            f"{successor.try_command('token').stderr.strip()!r}"
        )
    successor.try_command("accept-loss", "--trust-running-nodes")
    if failure := find_read_failure(machines[5], files, timeout=70):
        raise PromiseBroken(f"expected 100 files after the loss of one rack, got {failure}")
    return "expected 100 files after the loss of one rack, got all"


run_scenario(lose_controller_rack)
