#!/usr/bin/python3
"""An ordinary user's `wutong info` calls take gigabytes in a node with a budget of 128 MiB.

Trigger: 60 concurrent `wutong info` calls on a path of 250 directories, each of which has 127
KiB of extended attributes. Each call keeps a decoded copy of every inode on the path.
Control: 60 concurrent `stat` calls on the same path.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case, run_command, run_in_child

USER_ID = 1001
BUDGET_MIB = 128
MAX_PEAK_MIB = 3 * BUDGET_MIB


def run_queries(program, path):
    for _ in range(250):
        path /= "d"
        path.mkdir()
        for name in ("user.first", "user.second"):
            os.setxattr(path, name, bytes(65_000))
    command = ["stat", path] if IS_CONTROL else [program, "info", path]
    with ThreadPoolExecutor(60) as executor:
        list(executor.map(lambda _: run_command(*command, check=False, timeout=100), range(60)))


def check_memory(workspace):
    cluster = workspace.start_cluster(2, f"memory_budget={BUDGET_MIB}M")
    home = cluster.mounts[0] / "home"
    home.mkdir()
    os.chown(home, USER_ID, USER_ID)
    run_in_child(lambda: run_queries(workspace.program, home), 150, uid=USER_ID)
    peak_mib = cluster.get_peak_memory_mib(0)
    return peak_mib <= MAX_PEAK_MIB, f"a peak of at most {MAX_PEAK_MIB} MiB", f"{peak_mib} MiB"


run_case(check_memory)
