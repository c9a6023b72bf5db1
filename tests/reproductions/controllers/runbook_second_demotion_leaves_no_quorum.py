#!/usr/bin/python3
"""Setting is_controller = false on one of two etcd members stalls the cluster until a takeover.

The other member has no quorum with which to remove it. The script then sets the key to true again.
The quorum returns and commits the earlier join, so the node is refused as a controller and exits.
`node rekey`, which the refusal names, needs the quorum too.

Trigger: two of three controllers are demoted, one at a time, with `node wait` after each.
Control: the second controller only restarts.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    run_scenario,
    poll_until,
    write_files,
)


def restart_with_role(machine: Machine, is_controller: bool) -> bool:
    """Returns whether `node wait` succeeds within 15 s."""
    machine.stop_node()
    machine.set_config_key("is_controller", is_controller)
    machine.try_command("node", "start")
    return machine.try_command("node", "wait", "--timeout", 15).returncode == 0


def check_demotions(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 3, "stop_timeout_seconds=5")
    first, second, third = machines
    files = write_files(machines, "frames", 12, 20_000)
    assert restart_with_role(third, False), "the first demotion has failed"
    assert poll_until(
        lambda: any("removed the etcd member" in machine.read_log() for machine in machines), 20
    ), "the member of the first demoted node was not removed"
    time.sleep(2)

    expectation = "expected a working cluster after the second controller's restart"
    if restart_with_role(second, IS_CONTROL):
        assert find_read_failure(first, files) is None
        return f"{expectation}, got one"
    status = first.describe_status()
    if restart_with_role(second, True):
        raise PromiseBroken(f"{expectation}, got {status} until is_controller was true again")
    last_line = second.read_log().splitlines()[-1]
    second.stop_node()
    rekey = second.try_command("node", "rekey", first.issue_token())
    raise PromiseBroken(
        f"{expectation}, got {status}; with is_controller = true again: {last_line!r}; "
        f"node rekey exits with {rekey.returncode}"
    )


if __name__ == "__main__":
    run_scenario(check_demotions)
