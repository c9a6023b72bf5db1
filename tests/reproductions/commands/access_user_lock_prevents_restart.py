#!/usr/bin/python3
"""An ordinary user's read lock on the pid file keeps a node from restarting.

Trigger: the user waits with F_SETLKW for a shared lock on the pid file, which has mode 0644, and
gets it when the node crashes.
Control: the user only keeps the file open.
"""

import subprocess
import time

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case

USER_ID = 1001
LOCK_SOURCE = f"""
import fcntl, sys, time
file = open(sys.argv[1])
if not {IS_CONTROL}:
    fcntl.lockf(file, fcntl.LOCK_SH)
time.sleep(100)
"""


def check_restart(workspace):
    cluster = workspace.start_cluster(3)
    subprocess.Popen(
        ["/usr/bin/python3", "-c", LOCK_SOURCE, cluster.directory / "node/2/pid"],
        user=USER_ID,
        group=USER_ID,
        extra_groups=[],
    )
    time.sleep(3)
    cluster.kill_node(2)
    time.sleep(1)
    result = cluster.run_wutong(
        "node", "start", "--config", cluster.get_config_path(2), check=False
    )
    return (
        result.returncode == 0,
        "node start exits with 0",
        f"{result.returncode} {result.stderr.strip()}",
    )


run_case(check_restart)
