#!/usr/bin/python3
"""A takeover restores the latest map that any node has, and waiting applications continue. No
false ENOENT. A lost system disk costs no replica.

Trigger: the three controllers of six nodes lose their data directories, but not their data
disks. The other nodes keep running with the map. As the runbook says, the operator starts all
nodes that can start, and runs the takeover on one controller. --control deletes only their etcd
data.
"""

import shutil
import subprocess
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check


def read_frame(cluster, index):
    process = cluster.start_process(
        ["cat", cluster.mounts[index] / "frame"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        return process.communicate(timeout=60)[0].split(": ")[-1].strip()
    except subprocess.TimeoutExpired:
        return "a stall"


def check_takeover(cluster):
    (cluster.mounts[3] / "frame").write_text("closed")
    time.sleep(3)
    cluster.kill_machines(0, 1, 2)
    for index in range(3):
        shutil.rmtree(cluster.get_data_directory(index) / ("etcd" if IS_CONTROL_RUN else ""))
    time.sleep(5)
    cluster.prepare_takeover(0)
    for index in (1, 2, 0):
        cluster.start_node(index)
    time.sleep(8)
    results = [read_frame(cluster, index) for index in (0, 3)]
    exited_nodes = [index for index in range(6) if not cluster.is_node_running(index)]
    for index in exited_nodes:
        print(cluster.read_log(index).splitlines()[-1])
    return results == ["closed"] * 2 and not exited_nodes, (
        "expected ['closed', 'closed'] on node0 and node3 and no exited node, got "
        f"{results} and {exited_nodes}"
    )


run_check(check_takeover, 6, {"disk_path": "disk"})
