#!/usr/bin/python3
"""`node wait` returns before the controllers have recorded a `node remove`.

Trigger: a controller is demoted as soon as `node remove` and `node wait` have returned.
Control: it is demoted 5 s later.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import IS_CONTROL, PromiseBroken, create_cluster, run_scenario, poll_until


def check_demotion(root_directory: Path) -> str:
    first, second, third = create_cluster(root_directory, 3, "stop_timeout_seconds=5")
    time.sleep(3)
    third.stop_node()
    assert poll_until(lambda: first.try_command("node", "remove", third.name).returncode == 0, 30)
    second.wait_for_health()
    time.sleep(5 if IS_CONTROL else 0)
    second.stop_node()
    second.set_config_key("is_controller", False)
    second.start_node()
    expectation = "expected a working cluster after the second controller's restart"
    if second.try_command("node", "wait", "--timeout", 20).returncode != 0:
        is_ignored = "ignoring is_controller" in second.read_log()
        raise PromiseBroken(f"{expectation}, got {first.describe_status()}, {is_ignored=}")
    return f"{expectation}, got one"


if __name__ == "__main__":
    run_scenario(check_demotion, 60)
