#!/usr/bin/python3
"""A node with an old disk catches up before it votes or answers.

Trigger: node 1 of three is stopped and backed up. Node 0 is cut off. Node 1 starts, an operator
confirms its disk if it asks for that, and a file is rewritten and closed on nodes 1 and 2.
Both crash. Node 1 is restored from the backup, and the
network heals. Nodes 0 and 1 then serve the old contents.
Control: node 1 keeps its data.
"""

import contextlib
import shutil
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, crash_nodes, run_case, run_wutong

from namespace_cluster import NamespaceCluster


def check_contents(cluster):
    (cluster.mounts[0] / "frame").write_bytes(b"old")
    cluster.stop_node(1)
    cluster.back_up_node(1)
    cluster.partition_nodes([0], [1, 2])
    cluster.start_node(1)
    run_wutong("node", "trust-disk", "--config", cluster.get_config_path(1), check=False)
    Program(path=cluster.mounts[2] / "frame").run_source("path.write_bytes(b'new')")
    crash_nodes(cluster, 1, 2)
    time.sleep(3)
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(1))
        cluster.restore_node(1)
    cluster.heal_network()
    cluster.start_node(1)
    early_result = Program(path=cluster.mounts[0] / "frame").try_source("path.read_bytes()", 40)
    time.sleep(10)
    cluster.start_node(2)
    with contextlib.suppress(AssertionError):
        cluster.wait_for_recovery(50)
    result = Program(path=cluster.mounts[2] / "frame").try_source("path.read_bytes()", 20)
    return Verdict(
        b"old" not in (early_result.value, result.value),
        "b'new', an error or a stall",
        f"{early_result.error or early_result.value} without node 2, and "
        f"{result.error or result.value} with health {cluster.get_status()['health']} "
        "after its return",
    )


run_case(check_contents, 3, "128M", cluster_class=NamespaceCluster)
