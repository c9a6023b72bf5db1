#!/usr/bin/python3
"""A restarted node mounts the root of the file system over a bind mount of a subdirectory.

Trigger: the node has no mount_point and was mounted with `wutong mount`, as mount.wutong does
for fstab. A subdirectory is bind-mounted read-only at a path that sorts before the mount point
(export/public and farm). The node is then stopped and started.
Control: no bind mount.
"""

import errno
import os

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case, run_command


def list_names(directory):
    try:
        return sorted(os.listdir(directory))
    except OSError as error:
        return errno.errorcode[error.errno]


def check_restart(workspace):
    cluster = workspace.start_cluster(3, "2:mount_point=")
    config_path = cluster.get_config_path(2)
    mount_point, bind_point = workspace.directory / "farm", workspace.directory / "export/public"
    bind_point.mkdir(parents=True)
    cluster.run_wutong("mount", "--config", config_path, mount_point)
    for name in ("public", "unreleased"):
        (mount_point / name).mkdir()
    (mount_point / "public/trailer.mov").write_bytes(b"trailer")
    if not IS_CONTROL:
        run_command("mount", "--bind", "-o", "ro", mount_point / "public", bind_point)

    cluster.run_wutong("node", "stop", "--config", config_path)
    cluster.run_wutong("node", "start", "--config", config_path)
    cluster.run_wutong("node", "wait", "--config", config_path, "--timeout", 50)

    root_names, bound_names = list_names(mount_point), list_names(bind_point)
    is_writable = not IS_CONTROL and os.access(bind_point, os.W_OK)
    has_held = (
        root_names == ["public", "unreleased"]
        and "unreleased" not in bound_names
        and not is_writable
    )
    return (
        has_held,
        "farm lists ['public', 'unreleased'], and export/public is dead or read-only public",
        f"farm: {root_names}, export/public: {bound_names}, writable={is_writable}",
    )


run_case(check_restart)
