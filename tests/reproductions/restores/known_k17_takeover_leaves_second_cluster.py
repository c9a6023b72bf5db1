#!/usr/bin/python3
"""A file whose close has returned is not lost.

Trigger: nodes 0 and 3 are cut off from the controllers 1 and 2 and node 4. An operator follows
the runbook "Lost majority" on node 0, although the other controllers still run. The other side
closes files, and the network heals.
Control: no takeover.
"""

import contextlib
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, run_wutong

from namespace_cluster import NamespaceCluster

NAMES = [f"frame{number}" for number in range(20)]
COUNT_FILES = (
    "sum((mount / name).exists() and (mount / name).read_bytes() == b'frame' for name in names)"
)


def check_files(cluster):
    (cluster.mounts[0] / "before").write_bytes(b"frame")
    cluster.partition_nodes([0, 3], [1, 2, 4])
    cluster.kill_nodes(0)
    time.sleep(3)
    if not IS_CONTROL:
        run_wutong(
            "node",
            "take-over",
            "--other-controllers-are-lost",
            "--config",
            cluster.get_config_path(0),
            check=False,
        )
    cluster.start_node(0)
    time.sleep(45)  # The restore waits 30 s for the other nodes.
    if not IS_CONTROL:
        repair = run_wutong(
            "accept-loss", cluster.mounts[0], "--delete-affected-files", check=False, timeout=70
        )
        print(f"accept-loss: {(repair.stdout + repair.stderr).splitlines()[-1]}")
    result = Program(mount=cluster.mounts[1], names=NAMES).try_source(
        "for name in names: (mount / name).write_bytes(b'frame')", 15
    )
    if result.error:
        return Verdict(True, "no loss of a closed file", f"no close: {result.error}")
    cluster.heal_network()
    with contextlib.suppress(AssertionError):
        cluster.wait_for_recovery(50)
    result = Program(mount=cluster.mounts[0], names=NAMES).try_source(COUNT_FILES, 15)
    health = cluster.get_status()["health"]
    return Verdict(
        bool(result.error) or result.value == len(NAMES) or health != "ok",
        f"{len(NAMES)} closed files, an error, a stall or a health other than ok",
        f"{result.error or result.value} with health {health}",
    )


run_case(
    check_files,
    5,
    "128M",
    {"replica_count": 3, "initial_storage_node_count": 5},
    NamespaceCluster,
    timeout=220,
)
