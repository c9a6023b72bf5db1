#!/usr/bin/python3
"""accept-loss keeps every group of a disk that returns during its scan, but drops the log on that
disk.

Trigger: nodes 3 and 4 crash while node 3 closes files. The operator starts accept-loss, and node
4 boots after the command has read the map. SIGSTOP of the command stands for the duration of a
large scan. With --control, node 4 boots before the command starts.
"""

import signal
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
    wait_for_fence,
    wait_until,
)

WRITER_INDEX = 3
CONTENTS = b"frame" * 100


def read_file(path):
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def accept_loss_during_boot(cluster):
    mount = cluster.mounts[WRITER_INDEX]
    # The data of a small file is in the group of its writer's log.
    (mount / "probe").write_bytes(bytes(20_000))
    (log_group,) = get_path_info(mount / "probe")["data_groups"]
    (partner_index,) = set(list_replica_indexes(log_group)) - {WRITER_INDEX}
    time.sleep(3)
    names = [f"frame{index}" for index in range(300)]
    for name in names:
        (mount / name).write_bytes(CONTENTS)
    crash_nodes(cluster, WRITER_INDEX, partner_index)
    for index in (WRITER_INDEX, partner_index):
        wait_for_fence(cluster, index)

    def boot_partner():
        cluster.launch_nodes(partner_index)
        wait_until(lambda: cluster.get_node(partner_index)["state"] != "down")
        time.sleep(1)

    if IS_CONTROL:
        boot_partner()
    command = subprocess.Popen(
        [local_cluster.WUTONG, "accept-loss", cluster.mounts[0], "--delete-affected-files"],
        stdout=subprocess.DEVNULL,
    )
    if not IS_CONTROL:
        live_indexes = set(range(3, cluster.node_count)) - {WRITER_INDEX, partner_index}
        with cluster.keep_nodes_paused(*live_indexes):
            time.sleep(1)
            command.send_signal(signal.SIGSTOP)
        boot_partner()
        command.send_signal(signal.SIGCONT)
    while command.poll() is None:
        # The recoverer of the dropped log can abort; see leads_accept_loss_aborts_recoverer.py.
        for index in set(range(cluster.node_count)) - {WRITER_INDEX}:
            if not cluster.is_node_running(index):
                print(f"restarting node {index}:", cluster.read_log(index).splitlines()[-1])
                time.sleep(1)
                cluster.launch_nodes(index)
        time.sleep(0.2)
    if command.returncode != 0:
        local_cluster.run_wutong("accept-loss", cluster.mounts[0], "--delete-affected-files")
    lost_names = [name for name in names if read_file(cluster.mounts[0] / name) != CONTENTS]
    return Verdict(not lost_names, f"{len(names)} closed files", f"{len(names) - len(lost_names)}")


run_case(accept_loss_during_boot, 7, "256M", DISKLESS_CONTROLLERS)
