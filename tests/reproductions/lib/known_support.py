"""Runs one case on a new cluster. The working directory is the project checkout."""

import contextlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from dataclasses import dataclass
from pathlib import Path


import local_cluster
from local_cluster import LocalCluster, run_wutong, wait_until

IS_CONTROL = "--control" in sys.argv[1:]
KIB = 1 << 10
MIB = 1 << 20
DISKLESS_CONTROLLERS = {f"{index}:has_disk": False for index in range(3)}


@dataclass
class Verdict:
    is_correct: bool
    expected: str
    actual: str


@dataclass
class Result:
    value: object = None
    error: str | None = None


class Program:
    """A process that runs Python source on request, with its own descriptors and file locks."""

    def __init__(self, **variables):
        self._connection, child_connection = multiprocessing.Pipe()
        self._exit_error = None
        self.pid = os.fork()
        if self.pid == 0:
            try:
                self._connection.close()
                self._serve_requests(child_connection, variables)
            finally:
                os._exit(0)
        child_connection.close()

    @staticmethod
    def _serve_requests(connection, variables):
        exec("import ctypes, errno, fcntl, mmap, os, sqlite3, time", variables)
        while True:
            source = connection.recv()
            try:
                code = compile(source, "<request>", "eval")
            except SyntaxError:
                code = compile(source, "<request>", "exec")
            try:
                result = Result(eval(code, variables))
            except Exception as error:
                result = Result(error=f"{type(error).__name__}: {error}")
            connection.send(result)

    def send_source(self, source):
        with contextlib.suppress(BrokenPipeError):
            self._connection.send(source)

    def read_result(self, timeout=60):
        """Returns None if the source is still running after `timeout` seconds."""
        if not self._exit_error:
            if not self._connection.poll(timeout):
                return None
            with contextlib.suppress(EOFError, ConnectionResetError):
                return self._connection.recv()
            code = os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
            self._exit_error = signal.Signals(-code).name if code < 0 else f"exit status {code}"
        return Result(error=self._exit_error)

    def try_source(self, source, timeout=60):
        self.send_source(source)
        return self.read_result(timeout) or Result(error=f"no result within {timeout} s")

    def run_source(self, source, timeout=60):
        result = self.try_source(source, timeout)
        assert not result.error, f"{source!r} failed: {result.error}"
        return result.value

    def kill_process(self):
        if not self._exit_error:
            os.kill(self.pid, signal.SIGKILL)
            while not self._exit_error and self.read_result(10):
                pass


def list_descendants(pid):
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += map(int, path.read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def wait_for_fence(cluster, index, observer_index=0):
    wait_until(
        lambda: cluster.get_node_statuses(observer_index).get(index, {}).get("state") == "down",
        interval=0.2,
    )


def crash_nodes(cluster, *indexes):
    """Kills the nodes so that none reacts to the exit of another."""
    for index in indexes:
        cluster.pause_node(index)
    cluster.kill_nodes(*indexes)


def restart_node_with_prefix(cluster, index, *command_prefix):
    cluster.stop_node(index)
    subprocess.run(
        [
            *command_prefix,
            local_cluster.WUTONG,
            "node",
            "start",
            "--config",
            cluster.get_config_path(index),
        ],
        check=True,
        capture_output=True,
        timeout=60,
    )
    cluster.wait_for_recovery(60)


def get_path_info(path):
    return json.loads(run_wutong("info", path, "--json").stdout)


def list_replica_indexes(group):
    """Returns the node indexes of a group in the output of `wutong info`, the primary first."""
    return [
        int(replica["node"].removeprefix("node"))
        for replica in group["replicas"]
        if replica["state"] != "absent"
    ]


def compile_program(cluster, source_name):
    program_path = cluster.directory.parent / Path(source_name).stem
    subprocess.run(
        ["gcc", "-O2", "-pthread", "-o", program_path, Path(__file__).with_name(source_name)],
        check=True,
        timeout=60,
    )
    return program_path


def enter_preemptible_kernel():
    """Runs this script again in the QEMU guest of scripts/run-on-debian-kernel.sh, with the
    guest's kernel set to preempt=full. With --this-kernel, or in that guest, it only returns."""
    if "--this-kernel" in sys.argv[1:]:
        return
    setup = "mount -t debugfs none /sys/kernel/debug && echo full > /sys/kernel/debug/sched/preempt"
    result = subprocess.run(
        [
            "timeout",
            "230",
            "scripts/run-on-debian-kernel.sh",
            "sh",
            "-c",
            f'{setup} && exec "$@"',
            "sh",
            Path(sys.argv[0]).resolve(),
            *sys.argv[1:],
            "--this-kernel",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    verdict_lines = [line for line in result.stdout.splitlines() if line.startswith("expected ")]
    print(
        result.stdout, *verdict_lines[-1:] or ["expected a result from the guest, got none"], sep=""
    )
    sys.exit(result.returncode if verdict_lines and result.returncode in (0, 1) else 2)


def list_mount_points(directory):
    lines = Path("/proc/self/mounts").read_text().splitlines()
    return [path for line in lines if (path := line.split()[1]).startswith(f"{directory}/")]


def remove_cluster(cluster):
    for index in filter(cluster.is_node_running, range(cluster.node_count)):
        node_pid = cluster.get_pid(index)
        for pid in [node_pid, *list_descendants(node_pid)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    for _ in range(5):
        for path in reversed(list_mount_points(cluster.directory.parent)):
            subprocess.run(
                ["umount", "--force", "--lazy", "--no-canonicalize", path],
                capture_output=True,
                timeout=10,
            )
    with contextlib.suppress(AssertionError):
        cluster.stop()
    if not list_mount_points(cluster.directory.parent):
        shutil.rmtree(cluster.directory.parent, ignore_errors=True)


def run_case(
    case,
    node_count=3,
    disk_size="512M",
    settings=None,
    cluster_class=LocalCluster,
    timeout=200,
    starts_cluster=True,
):
    """Exits with 0 or 1 according to the Verdict of `case(cluster)`, and with 2 if it has none."""
    directory = Path(tempfile.mkdtemp(prefix="known-", dir="/var/tmp"))
    directory.chmod(0o755)
    cluster = cluster_class(
        directory / "cluster",
        node_count,
        disk_size,
        {"uses_busy_polling": False, **(settings or {})},
    )
    receiver, sender = multiprocessing.Pipe(duplex=False)
    if (pid := os.fork()) == 0:
        try:
            os.setpgrp()
            if starts_cluster:
                cluster.start()
            verdict = case(cluster)
            sys.stdout.flush()
            sender.send(verdict)
        except BaseException as error:
            traceback.print_exc(file=sys.stdout)
            sys.stdout.flush()
            sender.send(repr(error))
        finally:
            os._exit(0)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        verdict = receiver.recv() if receiver.poll(timeout) else f"no result within {timeout} s"
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)
        if "--logs" in sys.argv[1:]:
            cluster.print_logs(60)
        remove_cluster(cluster)
    if not isinstance(verdict, Verdict):
        print(f"expected the setup to succeed, got {verdict}")
        sys.exit(2)
    print(f"expected {verdict.expected}, got {verdict.actual}")
    sys.exit(0 if verdict.is_correct else 1)
