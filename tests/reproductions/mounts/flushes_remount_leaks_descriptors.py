#!/usr/bin/python3
"""A node's descriptor count does not grow with its number of mounts.

Trigger (no fault): 10 cycles of umount and `wutong mount`. Control: the same writes without them.
"""

import os
import subprocess
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, run_wutong


def check_descriptors(cluster):
    mount = cluster.mounts[3]
    counts = []
    for _ in range(11):
        (mount / "frame").write_bytes(b"x")
        if not IS_CONTROL:
            subprocess.run(["umount", mount], timeout=10, check=True)
            time.sleep(0.6)
            run_wutong("mount", mount, "--config", cluster.get_config_path(3), timeout=15)
        time.sleep(0.5)
        counts.append(len(os.listdir(f"/proc/{cluster.get_pid(3)}/fd")))
    growth = counts[-1] - counts[0]
    return Verdict(growth < 10, "fewer than 10 more descriptors", str(growth))


run_case(check_descriptors, 4, "128M", settings={"3:has_disk": False})
