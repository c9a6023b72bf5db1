#!/usr/bin/python3
"""A takeover keeps every closed file whose disks are intact.

Trigger: controller 0 is stopped. Workstation 5 restarts, and rewrites and closes a file. All
nodes crash, and controllers 1 and 2 never return. An operator takes over on controller 0. The
storage nodes, which have the later map, start more than 30 s after that.
Control: the storage nodes start together with the controller.
"""

import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Program,
    Verdict,
    crash_nodes,
    run_case,
    run_wutong,
)


def check_contents(cluster):
    (cluster.mounts[3] / "frame").write_bytes(b"old")
    cluster.stop_node(0)
    cluster.stop_node(5)
    cluster.start_node(5)
    time.sleep(3)
    (cluster.mounts[5] / "frame").write_bytes(b"new")
    crash_nodes(cluster, 5, 4, 3, 2, 1)
    run_wutong(
        "node", "take-over", "--other-controllers-are-lost", "--config", cluster.get_config_path(0)
    )
    cluster.launch_nodes(0)
    if not IS_CONTROL:
        time.sleep(40)
    cluster.launch_nodes(3, 4, 5)
    result = Program(path=cluster.mounts[0] / "frame").try_source("path.read_bytes()", 100)
    status = cluster.get_status()
    if not result.error:
        print("fsck:", run_wutong("fsck", cluster.mounts[0], check=False, timeout=30).stdout)
    return Verdict(
        result.value == b"new" or (bool(result.error) and not IS_CONTROL),
        "b'new', an error or a stall",
        f"{result.error or result.value} with the warnings "
        f"{[warning['code'] for warning in status['warnings']]}",
    )


run_case(check_contents, 6, "128M", {**DISKLESS_CONTROLLERS, "5:has_disk": False})
