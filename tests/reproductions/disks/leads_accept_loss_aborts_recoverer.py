#!/usr/bin/python3
"""accept-loss aborts a healthy node, which goes on recovering the log that the command has dropped.

Trigger: node 3 and the other replica of its log crash together, and only that other one returns, so
the recovery stays pending. The operator runs `accept-loss --delete-affected-files --log N`. With
--control, `--log N` is omitted.
"""

import subprocess
import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Verdict,
    crash_nodes,
    get_path_info,
    list_replica_indexes,
    local_cluster,
    run_case,
    wait_until,
)

WRITER_INDEX = 3


def list_exited_nodes(cluster):
    return [
        index
        for index in range(cluster.node_count)
        if index != WRITER_INDEX and not cluster.is_node_running(index)
    ]


def accept_loss_of_log(cluster):
    mount = cluster.mounts[WRITER_INDEX]
    # The data of a small file is in the group of its writer's log.
    (mount / "probe").write_bytes(bytes(20_000))
    (log_group,) = get_path_info(mount / "probe")["data_groups"]
    (partner_index,) = set(list_replica_indexes(log_group)) - {WRITER_INDEX}
    incarnation = cluster.get_node(WRITER_INDEX)["incarnation"]
    for index in range(100):
        (mount / f"frame{index}").write_bytes(b"frame")
    crash_nodes(cluster, WRITER_INDEX, partner_index)
    cluster.launch_nodes(partner_index)
    time.sleep(5)
    command = subprocess.Popen(
        [
            local_cluster.WUTONG,
            "accept-loss",
            cluster.mounts[0],
            "--delete-affected-files",
            *([] if IS_CONTROL else ["--log", str(incarnation)]),
        ],
        stdout=subprocess.DEVNULL,
    )
    wait_until(lambda: command.poll() is not None or list_exited_nodes(cluster), timeout=120)
    time.sleep(2)
    exited_indexes = list_exited_nodes(cluster)
    assert exited_indexes or command.returncode == 0, "accept-loss failed"
    for index in exited_indexes:
        print(cluster.read_log(index).splitlines()[-1])
    return Verdict(not exited_indexes, "no node to exit", f"an exit of the nodes {exited_indexes}")


run_case(accept_loss_of_log, 7, "256M", DISKLESS_CONTROLLERS)
