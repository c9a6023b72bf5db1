#!/usr/bin/python3
"""During an outage, queries whose clients have exited use up the administrative socket.

Trigger: two of three nodes are down, and `wutong interrupted` is run 64 times on the third, as a
cron job or a render job's prologue does. Each client has exited before `wutong status` runs.
Control: the same outage with 64 runs of `wutong stats`.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case


def check_status(workspace):
    cluster = workspace.start_cluster(3)
    mount = cluster.mounts[0]
    cluster.kill_node(1)
    cluster.kill_node(2)
    time.sleep(5)

    def run_query(_):
        try:
            cluster.run_wutong(
                "stats" if IS_CONTROL else "interrupted", mount, check=False, timeout=1
            )
        except subprocess.TimeoutExpired:
            pass

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_query, range(64)))
    time.sleep(65)  # Exceeds every timeout of the node and of its clients.
    result = cluster.run_wutong("status", mount, check=False)
    return (
        result.returncode == 0,
        "status exits with 0, 65 s after the last client has exited",
        f"exit code {result.returncode}, node running={cluster.is_node_running(0)}, "
        f"stderr={result.stderr.strip()!r}",
    )


run_case(check_status)
