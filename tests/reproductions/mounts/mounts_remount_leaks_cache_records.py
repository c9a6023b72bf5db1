#!/usr/bin/python3
"""A node's memory does not grow with its number of mounts.

Trigger (no fault): cycles of a stat of 5,000 directories, `wutong umount` and `wutong mount`.
Control: the same calls on one mount.
"""

import re
from pathlib import Path

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, run_wutong

DIRECTORY_COUNT = 5000


def check_memory(cluster):
    mount = cluster.mounts[3]
    paths = [mount / f"shot{number}" for number in range(DIRECTORY_COUNT)]
    for path in paths:
        path.mkdir()
    sizes = []
    for _ in range(12):
        for path in paths:
            path.stat()
        if not IS_CONTROL:
            run_wutong("umount", mount, timeout=60)
            run_wutong("mount", mount, "--config", cluster.get_config_path(3), timeout=60)
        status = Path(f"/proc/{cluster.get_pid(3)}/status").read_text()
        sizes.append(int(re.search(r"RssAnon:\s*(\d+)", status)[1]))
    print(sizes)
    growth = sizes[-1] - sizes[1]
    return Verdict(growth < 12 << 10, "less than 12 MiB of growth", f"{growth} KiB")


run_case(check_memory, 4, "256M", settings={"3:has_disk": False})
