#!/usr/bin/python3
"""With one of three nodes drained, `node wait` returns, and the stop of another stalls every write.

Trigger: `node drain node2 --wait`, and then "Rolling reboot" on node1. The control undrains
node2 first.
"""

from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    PromiseBroken,
    call_with_timeout,
    create_cluster,
    run_scenario,
)


def drain_and_stop(root_directory: Path) -> str:
    observer, stopped, drained = create_cluster(root_directory, 3)
    if observer.try_command("node", "drain", drained.name, "--wait").returncode != 0:
        return "expected working writes or a warning, got a refusal of the drain"
    if IS_CONTROL:
        observer.run_command("node", "undrain", drained.name)
    has_waited = stopped.try_command("node", "wait", "--timeout", 30).returncode == 0
    status_before = stopped.describe_status()
    if not has_waited or stopped.get_status()["warnings"]:
        return f"expected working writes or a warning, got {status_before}"
    stopped.stop_node()
    result = call_with_timeout(lambda: (observer.mount / "probe").write_bytes(b"x"), 40)
    if isinstance(result, Exception):
        raise PromiseBroken(
            f"expected working writes after one orderly stop with {status_before}, got {result}"
        )
    return "expected working writes after one orderly stop, got them"


run_scenario(drain_and_stop)
