#!/usr/bin/python3
"""A rolling restart with is_controller = false stalls the cluster at the second controller.

`node wait` returns before RemoveDemotedMembers has removed the first demoted node's etcd member.
The second controller has then recorded three voters, so IsVoteRequired lets it drop its role, and
one of three members remains.

Trigger: the second controller stops as soon as `node wait` has returned on the first.
Control: it stops 5 s later.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_scenario,
    write_files,
)


def check_rolling_demotion(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=5")
    first, second, third = machines
    files = write_files(machines, "frames", 12, 20_000)
    for machine in (second, third):
        machine.set_config_key("is_controller", False)
    third.stop_node()
    third.start_node()
    third.wait_for_health()
    time.sleep(5 if IS_CONTROL else 0)
    second.stop_node()
    second.start_node()

    expectation = "expected a working cluster after the second controller's restart"
    if second.try_command("node", "wait", "--timeout", 20).returncode != 0:
        raise PromiseBroken(f"{expectation}, got {first.describe_status()}")
    assert find_read_failure(first, files) is None
    return f"{expectation}, got one"


if __name__ == "__main__":
    run_scenario(check_rolling_demotion)
