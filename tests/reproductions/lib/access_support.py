"""Runs one case on a new local cluster, with a timeout, and removes the cluster afterwards."""

import json
import os
import pickle
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

WUTONG = Path(os.environ.get("WUTONG", "build/wutong")).resolve()
IS_CONTROL = "--control" in sys.argv[1:]


class SetupError(Exception):
    """The case could not be set up. The script exits with 2."""


def run_command(*arguments, check=True, timeout=60, uid=None, **options):
    if uid is not None:
        options |= {"user": uid, "group": uid, "extra_groups": []}
    result = subprocess.run(
        [str(argument) for argument in arguments],
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        **options,
    )
    if check and result.returncode != 0:
        raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr[-300:]}")
    return result


def wait_until(predicate, timeout):
    """Returns whether `predicate` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def set_user(uid, gids=()):
    os.setgroups(list(gids))
    os.setresgid(uid, uid, uid)
    os.setresuid(uid, uid, uid)


def run_in_child(function, timeout, uid=None, starts_group=False):
    """Returns the value of `function`, or raises its exception or TimeoutError."""
    read_descriptor, write_descriptor = os.pipe()
    sys.stdout.flush()
    if (pid := os.fork()) == 0:
        try:
            if starts_group:
                os.setpgrp()
            if uid is not None:
                set_user(uid)
            outcome = (function(), None)
        except BaseException as error:
            error.add_note(traceback.format_exc())
            outcome = (None, error)
        try:
            sys.stdout.flush()
            with open(write_descriptor, "wb") as pipe:
                pickle.dump(outcome, pipe)
        finally:
            os._exit(0)
    os.close(write_descriptor)
    try:
        with open(read_descriptor, "rb") as pipe:
            if not select.select([pipe], [], [], timeout)[0]:
                raise TimeoutError(f"no result within {timeout} s")
            value, error = pickle.load(pipe)
    finally:
        (os.killpg if starts_group else os.kill)(pid, signal.SIGKILL)
        wait_until(lambda: os.waitpid(pid, os.WNOHANG)[0] != 0, 2)
    if error is not None:
        raise error
    return value


class Cluster:
    def __init__(self, directory, program):
        self.directory, self.program = directory, program
        self.mounts = []

    def run_wutong(self, *arguments, **options):
        return run_command(self.program, *arguments, **options)

    def start_all(self, node_count, *settings, disk_size="512M"):
        options = [f"--set={setting}" for setting in ("disk_prewrite_size=0", *settings)]
        self.run_wutong(
            "local", "up", self.directory, "--nodes", node_count, "--disk-size", disk_size, *options
        )
        self.mounts = [self.directory / f"mnt/{index}" for index in range(node_count)]

    def get_config_path(self, index):
        return self.directory / f"node/{index}/wutong.toml"

    def get_pid(self, index):
        return int((self.directory / f"node/{index}/pid").read_text())

    def is_node_running(self, index):
        try:
            command_line = Path(f"/proc/{self.get_pid(index)}/cmdline").read_bytes()
        except (OSError, ValueError):
            return False
        return bytes(self.directory) in command_line

    def kill_node(self, index):
        if self.is_node_running(index):
            os.kill(self.get_pid(index), signal.SIGKILL)
        wait_until(lambda: not self.is_node_running(index), 10)

    def get_peak_memory_mib(self, index):
        status = Path(f"/proc/{self.get_pid(index)}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) // 1024

    def get_status(self, index=0):
        return json.loads(
            self.run_wutong("status", "--json", "--config", self.get_config_path(index)).stdout
        )

    def read_log(self, index):
        return (self.directory / f"node/{index}/log").read_text(errors="replace")


class Workspace:
    """A directory that every user can search, with a copy of the program that they can run."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="access-", dir="/var/tmp"))
        self.directory.chmod(0o755)
        self.program = Path(shutil.copy(WUTONG, self.directory / "wutong"))

    def start_cluster(self, node_count, *settings, name="cluster", **options):
        cluster = Cluster(self.directory / name, self.program)
        cluster.start_all(node_count, *settings, **options)
        return cluster

    def list_mount_points(self):
        paths = [line.split()[4] for line in Path("/proc/self/mountinfo").read_text().splitlines()]
        return [
            path.encode().decode("unicode_escape")
            for path in paths
            if path.startswith(f"{self.directory}/")
        ]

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
