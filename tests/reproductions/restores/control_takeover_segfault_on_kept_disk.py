#!/usr/bin/python3
"""A takeover restores the latest map, and a data disk needs nothing from the system disk.

Trigger: the controllers fail. One returns without its data directory but with its data disk, and
takes over. The restore waits 30 s for the two others. --control deletes only its etcd data.
"""

import shutil
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check


def check_takeover(cluster):
    for mount in cluster.mounts:
        (mount / "frame").write_text("closed")
        (mount / "frame").unlink()
    time.sleep(3)
    cluster.kill_machines(0, 1, 2)
    shutil.rmtree(cluster.get_data_directory(0) / ("etcd" if IS_CONTROL_RUN else ""))
    cluster.prepare_takeover(0)
    cluster.start_node(0)
    start_time = time.monotonic()
    while time.monotonic() < start_time + 45:
        if not cluster.is_node_running(0):
            return False, (
                "expected node0 to keep running, got its exit after "
                f"{time.monotonic() - start_time:.0f} s; "
                f"last log line: {cluster.read_log(0).splitlines()[-1]}"
            )
        time.sleep(0.2)
    return True, "expected node0 to keep running, got a running node after 45 s"


run_check(check_takeover, 5, {"disk_path": "disk"})
