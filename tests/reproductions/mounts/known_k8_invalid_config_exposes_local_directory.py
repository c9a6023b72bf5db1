#!/usr/bin/python3
"""From boot until the node mounts, calls on the mount point fail.

Trigger: node 2's configuration file gets a mistyped key. Its machine reboots: the mount is gone,
and the commands of wutong-mount-point.service and wutong.service run. A program then publishes a
file.
Control: the configuration file is valid.
"""

import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, run_wutong


def check_publish(cluster):
    config_path = cluster.get_config_path(2)
    cluster.stop_node(2)
    subprocess.run(["umount", "--no-canonicalize", cluster.mounts[2]], check=True, timeout=30)
    if not IS_CONTROL:
        config_path.write_text(config_path.read_text() + 'memory_buget = "2G"\n')
    for command in (["reserve-mount-point"], ["node", "start"]):
        print(run_wutong(*command, "--config", config_path, check=False).stderr.strip())
    result = Program(path=cluster.mounts[2] / "frame").try_source("path.write_bytes(b'frame')")
    is_stored = (cluster.mounts[0] / "frame").exists()
    return Verdict(
        is_stored or bool(result.error),
        "an error, or the file in the cluster",
        result.error or f"a successful close and {is_stored=}",
    )


run_case(check_publish)
