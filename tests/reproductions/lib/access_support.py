"""Runs one case that starts its own clusters, and calls them as other users."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from harness import (  # noqa: F401
    IS_CONTROL,
    SetupError,
    list_mount_points,
    run_command,
    run_in_child,
    set_user,
)
from local_cluster import WUTONG, LocalCluster, poll_until  # noqa: F401


class SharedProgramCluster(LocalCluster):
    """`program` is a copy that every user can run."""

    def __init__(self, directory, node_count, disk_size, program):
        super().__init__(directory, node_count, disk_size)
        self.program = program

    def run_wutong(self, *arguments, **options):
        return run_command(self.program, *arguments, **options)

    def kill_node(self, index):
        if self.is_node_running(index):
            self.kill_nodes(index)

    def get_peak_memory_mib(self, index):
        status = Path(f"/proc/{self.get_pid(index)}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) // 1024

    def get_status(self, index=0):
        return json.loads(
            self.run_wutong("status", "--json", "--config", self.get_config_path(index)).stdout
        )


class Workspace:
    """A directory that every user can search, with a copy of the program that they can run."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="access-", dir="/var/tmp"))
        self.directory.chmod(0o755)
        self.program = Path(shutil.copy(WUTONG, self.directory / "wutong"))

    def start_cluster(self, node_count, *settings, name="cluster", disk_size="512M"):
        cluster = SharedProgramCluster(self.directory / name, node_count, disk_size, self.program)
        cluster.start(*settings)
        return cluster

    def list_mount_points(self):
        return list_mount_points(self.directory)

    def remove_all(self):
        mount_points = set(self.list_mount_points())
        for name in os.listdir(self.directory):
            path = self.directory / name
            if str(path) not in mount_points and os.path.exists(path / "node/0/wutong.toml"):
                try:
                    run_command(self.program, "local", "down", path, check=False, timeout=25)
                except subprocess.TimeoutExpired:
                    print(f"local down {path} did not return within 25 s", file=sys.stderr)
        for _ in range(3):
            for mount_point in reversed(self.list_mount_points()):
                run_command("umount", "--lazy", "--no-canonicalize", mount_point, check=False)
        if not self.list_mount_points():
            run_command("rm", "-rf", "--one-file-system", self.directory, check=False)


def run_case(case, timeout=180):
    """`case(workspace)` returns (has_promise_held, expected, actual). Exits with 0, 1 or 2."""
    if os.geteuid() != 0 or not WUTONG.exists():
        print(f"expected root and {WUTONG}, got uid {os.geteuid()}, exists={WUTONG.exists()}")
        sys.exit(2)
    os.umask(0o022)
    workspace = Workspace()
    try:
        has_held, expected, actual = run_in_child(
            lambda: case(workspace), timeout, starts_group=True
        )
        exit_code, message = int(not has_held), f"expected {expected}; got {actual}"
    except Exception as error:
        traceback.print_exception(error)
        exit_code, message = 2, f"expected a complete setup; got {error!r}"
    finally:
        workspace.remove_all()
    print(message)
    sys.exit(exit_code)
