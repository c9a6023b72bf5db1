#!/usr/bin/python3
"""When one machine fails, the other machines see no error; data fits up to 95% of the space.

Trigger: the disks have 512 MiB, 2 GiB and 2 GiB, and the cluster is 42% full. One of the large
nodes is stopped in order, and a workstation writes a small file. With --racks, two racks have two
equal nodes each, and are 68% full. --control leaves out the stop.
"""

import errno
import os
import sys
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    call_in_new_thread,
    print_step,
    run_scenario,
    wait_until,
)

STOPPED_NODE = 5
USES_RACKS = "--racks" in sys.argv[1:]


def run_reboot(environment):
    if USES_RACKS:
        racks = {f"{index}:failure_domain": f"rack{index % 2}" for index in range(3, 7)}
        cluster = environment.start_cluster(7, "512M", DISKLESS_CONTROLLERS | racks)
    else:
        cluster = (
            environment.start_cluster(6, "2G", {**DISKLESS_CONTROLLERS, "3:disk_size": "512M"})
        )
    mount = cluster.mounts[0]
    wait_until(lambda: cluster.get_status()["capacity_bytes"])
    used_share = 0.68 if USES_RACKS else 0.42
    for index in range(int(used_share * cluster.get_status()["capacity_bytes"] / MIB)):
        (mount / f"frame{index}").write_bytes(b"x" * MIB)
    time.sleep(4)
    wait_until(cluster.is_settled)
    print_step(cluster.describe_status())
    if not environment.is_control:
        cluster.stop_node(STOPPED_NODE)
    time.sleep(4)

    errors = []
    for index in range(20):
        try:
            call_in_new_thread(30, (mount / f"new{index}").write_bytes, b"frame")
        except OSError as error:
            errors.append(errno.errorcode.get(error.errno, repr(error)))
    usage = call_in_new_thread(30, os.statvfs, mount)
    print_step(cluster.describe_status(), f"df: {100 * usage.f_bavail // usage.f_blocks}% free")
    return not errors, "20 new files of 5 bytes", f"{len(errors)} failures {sorted(set(errors))}"


run_scenario(run_reboot)
