#!/usr/bin/python3
"""The cluster restores full redundancy without an absent node if the data fits.

Trigger: under release 0.1.0 ($OLD_WUTONG), each of five nodes writes small files, which fill the
disks to 70%. The cluster is upgraded, and one node is removed. The data needs 88% of the other
disks.
Control: the current release writes the files.
"""

import collections
import contextlib
import os
import time
from pathlib import Path

import search_path  # noqa: F401
from known_support import (
    IS_CONTROL,
    KIB,
    MIB,
    Verdict,
    get_path_info,
    local_cluster,
    run_case,
    run_wutong,
    wait_until,
)

DISK_SIZE = 256 * MIB
FILE_SIZE = 128 * KIB


def check_repair(cluster):
    current_program = local_cluster.WUTONG
    if not IS_CONTROL:
        local_cluster.WUTONG = Path(os.environ["OLD_WUTONG"])
    cluster.start()
    for index, mount in enumerate(cluster.mounts):
        (mount / f"shot{index}").mkdir()
    for number in range(int(0.34 * (DISK_SIZE - 16 * MIB)) // FILE_SIZE):
        for index, mount in enumerate(cluster.mounts):
            (mount / f"shot{index}/{number}").write_bytes(bytes(FILE_SIZE))
    cluster.stop()
    local_cluster.WUTONG = current_program
    cluster.start()
    time.sleep(10)
    groups = collections.Counter(
        get_path_info(path)["data_groups"][0]["group"]
        for path in list(cluster.mounts[0].glob("shot*/*"))[::50]
    )
    print(f"sampled files by group: {dict(groups)}")
    cluster.kill_nodes(4)
    cluster.remove_node(4)
    with contextlib.suppress(AssertionError):
        wait_until(lambda: cluster.get_status()["health"] == "ok", 100, interval=1)
    print(run_wutong("disk", "list", cluster.mounts[0]).stdout)
    print(run_wutong("df", cluster.mounts[0]).stdout)
    status = cluster.get_status()
    return Verdict(
        status["health"] == "ok",
        "health ok within 100 s",
        f"{status['health']} {[warning['code'] for warning in status['warnings']]}",
    )


run_case(check_repair, 5, f"{DISK_SIZE // MIB}M", starts_cluster=False)
