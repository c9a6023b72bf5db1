#!/usr/bin/python3
"""Two nodes that share the credentials file of 0.1 upgrade to health `ok`, but do not start again.

Trigger: a node of 0.1.0 has one disk, so each machine runs two nodes, whose configuration files
name one file with the cluster's key. All nodes are upgraded together, and are later restarted.
In the control, each node has its own copy of that file.
"""

import os
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    Machine,
    PromiseBroken,
    create_cluster,
    run_in_parallel,
    run_scenario,
)


def restart_nodes(nodes: list[Machine]) -> list[str]:
    """Returns the names of the nodes on which `node wait` fails."""
    run_in_parallel(Machine.stop_node, nodes)
    for node in nodes:
        node.program = WUTONG
    run_in_parallel(lambda node: node.try_command("node", "start"), nodes)
    results = run_in_parallel(lambda node: node.try_command("node", "wait", "--timeout", 50), nodes)
    return [node.name for node, result in zip(nodes, results) if result.returncode != 0]


def upgrade_and_restart(root_directory: Path) -> str:
    old_program = Path(os.environ["OLD_WUTONG"]).resolve()
    nodes = []
    for index, first in enumerate(
        create_cluster(root_directory, 3, "stop_timeout_seconds=3", program=old_program)
    ):
        second = Machine(root_directory, 3 + index, old_program)
        second.host = f"{first.host}:7500"
        second.configure_node(first.issue_token(), "stop_timeout_seconds=3")
        if not IS_CONTROL:
            second.set_config_key("credentials_file", str(first.directory / "etc/credentials"))
        second.start_node()
        second.wait_for_health()
        nodes += [first, second]
    if failed_names := restart_nodes(nodes):
        if any(
            "credentials" in node.read_log().splitlines()[-1]
            for node in nodes
            if not node.is_node_running()
        ):
            return "expected six nodes or an error about the credentials file, got the error"
        raise PromiseBroken(f"expected six nodes after the upgrade, got no join of {failed_names}")
    if failed_names := restart_nodes(nodes):
        raise PromiseBroken(
            f"expected six nodes after the second start, got a failed 'node wait' on "
            f"{failed_names}, and on node0 {nodes[0].describe_status()}"
        )
    return "expected six nodes after the second start, got six"


run_scenario(upgrade_and_restart)
