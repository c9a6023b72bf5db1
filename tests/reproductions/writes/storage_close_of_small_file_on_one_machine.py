#!/usr/bin/python3
"""When close returns, the file is on two machines, also while a replica is down.

Trigger: a program writes 6,000 bytes and keeps the file open. 15 s later, a machine with a replica
is lost with its disk. The program then calls fsync and close.
--control writes 60,000 bytes, which are not stored in the inode.
"""

import subprocess
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    find_offsets,
    get_file_info,
    list_replica_nodes,
    make_contents,
    print_step,
    run_scenario,
    wait_until,
)

STORAGE_NODES = (3, 4, 5)


def run_close(environment):
    cluster = environment.start_cluster(6, settings=DISKLESS_CONTROLLERS)
    contents = make_contents("scene", 60_000 if environment.is_control else 6000)
    # A separate process holds the descriptor, because each fork of this one would flush it.
    path = cluster.mounts[0] / "scene"
    writer = subprocess.Popen(
        ["dd", f"of={path}", "bs=1M", "conv=fsync", "status=none"], stdin=subprocess.PIPE
    )
    writer.stdin.write(contents)
    writer.stdin.flush()
    time.sleep(15)
    info = get_file_info(path)
    group = (info.get("data_groups") or [info["inode_group"]])[0]
    first_node, second_node = list_replica_nodes(group)
    cluster.erase_nodes(first_node)
    wait_until(lambda: cluster.get_node(first_node)["state"] == "down")
    time.sleep(5)
    (third_node,) = set(STORAGE_NODES) - {first_node, second_node}
    writer.stdin.close()
    assert writer.wait(60) == 0
    time.sleep(7)  # The stores checkpoint their journals.
    print_step(cluster.describe_status())
    assert find_offsets(cluster.get_disk_path(second_node), contents[:64])
    has_copy = bool(find_offsets(cluster.get_disk_path(third_node), contents[:64]))
    return (
        has_copy,
        "the closed file on both live machines",
        "that" if has_copy else f"a copy only on node {second_node}",
    )


run_scenario(run_close)
