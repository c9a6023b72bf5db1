#!/usr/bin/python3
"""A `node rekey` that fails for lack of a quorum revokes the node's key, and ends the quorum.

etcd has two members after the removal of a retired controller. The active controller keeps the
failed command's registration in its draft, and commits it when the node's member runs again. The
node has not saved the new key, so it is refused and exits. Another `node rekey` needs the quorum.

Trigger: `node rekey` runs on one of the two controllers while it is stopped, and fails.
Control: that controller is stopped for as long, without the command.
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
    poll_until,
    write_files,
)


def check_failed_rekey(root_directory: Path) -> str:
    machines = create_cluster(root_directory, 4, "stop_timeout_seconds=5")
    first, second, third, _ = machines
    files = write_files(machines, "frames", 12, 20_000)
    third.run_command("node", "drain", third.name, "--wait")
    third.stop_node()
    assert poll_until(lambda: first.try_command("node", "remove", third.name).returncode == 0, 20)
    time.sleep(6)  # The members restart without the removed key.
    first.wait_for_health()
    token = first.issue_token()

    second.stop_node()
    if IS_CONTROL:
        time.sleep(15)
    else:
        assert second.try_command("node", "rekey", token).returncode != 0, "rekey has succeeded"
    second.try_command("node", "start")
    expectation = "expected a working cluster after the controller's start"
    if not poll_until(lambda: not second.is_node_running(), 8):
        second.wait_for_health(20)
        assert find_read_failure(first, files) is None
        return f"{expectation}, got one"
    refusals = [line for line in second.read_log().splitlines() if line.startswith("wutong: ")]
    raise PromiseBroken(f"{expectation}, got {first.describe_status()}, and {refusals}")


if __name__ == "__main__":
    run_scenario(check_failed_rekey)
