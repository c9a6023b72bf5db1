#!/usr/bin/python3
"""A node that runs as root accepts a credentials file that an ordinary user owns and can read.

Trigger: the file has mode 0600 and another owner, as after a restore with scp and `sudo mv`.
Control: mode 0644 with root as the owner.
"""

import os

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case, run_command

USER_ID = 1001


def check_start(workspace):
    cluster = workspace.start_cluster(3)
    config_path = cluster.get_config_path(2)
    credentials_path = config_path.with_name("credentials")
    cluster.kill_node(2)
    if IS_CONTROL:
        credentials_path.chmod(0o644)
    else:
        os.chown(credentials_path, USER_ID, USER_ID)
    cluster.run_wutong("node", "start", "--config", config_path, check=False)
    is_readable = (
        run_command("test", "-r", credentials_path, uid=USER_ID, check=False).returncode == 0
    )
    is_running = cluster.is_node_running(2)
    return (
        not (is_running and is_readable),
        f"no running node whose key uid {USER_ID} can read",
        f"running={is_running}, readable={is_readable}",
    )


run_case(check_start)
