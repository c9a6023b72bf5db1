#!/usr/bin/python3
"""One of three controllers ignores is_controller = false, because it has recorded two voters.

The second voter learns of the third up to 1 s after `node wait` has returned.

Trigger: it stops as soon as `node wait` has returned on every node of the new cluster.
Control: it stops 3 s later.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import IS_CONTROL, PromiseBroken, create_cluster, run_scenario


def check_early_demotion(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3)
    second_voter = max(machines[1:], key=lambda machine: "as one of 2" in machine.read_log())
    time.sleep(3 if IS_CONTROL else 0)
    second_voter.stop_node()
    second_voter.set_config_key("is_controller", False)
    second_voter.start_node()
    second_voter.wait_for_health()

    controller_count = sum(node["is_controller"] for node in second_voter.get_status()["nodes"])
    message = f"expected 2 controllers after the demotion, got {controller_count}"
    if controller_count != 2:
        raise PromiseBroken(message)
    return message


if __name__ == "__main__":
    run_scenario(check_early_demotion)
