#!/usr/bin/python3
"""`node remove` of a dead controller deletes the etcd member of the controller that has its
address.

Trigger: node2 is replaced by a controller with a new name and the same address. The operator
runs `node remove node2`, as `status` says, then `node wait`, and restarts node1 in order. The
control removes node2 before the join.
"""

import time
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
)


def replace_controller(root_directory: Path) -> str:
    observer, restarted, replaced, writer = create_cluster(root_directory, 4)
    replaced.stop_node()
    replaced.erase_system_disk()
    if IS_CONTROL:
        observer.run_command("node", "remove", "node2")
    replaced.name = "successor"
    replaced.configure_node(observer.issue_token(), "is_controller=true")
    replaced.start_node()
    replaced.wait_for_health()
    if not IS_CONTROL:
        observer.run_command("node", "remove", "node2")
    restarted.wait_for_health()
    restarted.stop_node()
    time.sleep(5)
    result = call_with_timeout(lambda: (writer.mount / "probe").write_bytes(b"x"), 20)
    if isinstance(result, Exception):
        restarted.start_node()
        restarted.try_command("node", "wait", "--timeout", 40)
        raise PromiseBroken(
            f"expected a working cluster after 'node wait' and one orderly stop, got {result}; "
            f"40 s after the next start, {observer.describe_status()}"
        )
    return "expected a working cluster after 'node wait' and one orderly stop, got one"


run_scenario(replace_controller)
