#!/usr/bin/python3
"""An error of the kernel's submission path, which says nothing about the device, fails no disk.

Trigger: the writes and flushes of two of three disk files return ENOMEM for 0.5 s, and later EAGAIN
and EINTR. With --control, no request fails.
"""

import errno
import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
from storage_support import KIB, MIB, poll_until, run_scenario, write_files


def write_during_errors(environment):
    disks = [environment.create_faulty_disk(128 * MIB, uses_loop_device=False) for _ in range(2)]
    cluster = environment.start_cluster(
        3, "128M", {f"{index + 1}:disk_path": disk.path for index, disk in enumerate(disks)})
    failure_ppm = 0 if environment.is_control else 1_000_000
    executor = ThreadPoolExecutor()
    for name in ("ENOMEM", "EAGAIN", "EINTR"):
        for disk in disks:
            disk.send_command("errno", getattr(errno, name))
            disk.send_command("fail", 0, failure_ppm, failure_ppm)
        writes = [executor.submit(write_files, cluster.mounts[index], f"{name}{index}", 1, 64 * KIB)
                  for index in (1, 2)]
        time.sleep(0.5)
        for disk in disks:
            disk.remove_faults()

        def has_recovered():
            return (all(write.done() for write in writes) and cluster.is_settled()
                    and all(disk["state"] == "up" for disk in cluster.list_disks()))

        if not poll_until(has_recovered, 60):
            return False, f"three working disks after {name}", cluster.describe_status()
        for write in writes:
            write.result()
    return True, "three working disks", cluster.describe_status()


run_scenario(write_during_errors)
