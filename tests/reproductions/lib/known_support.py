"""Remote-controlled processes and faults for the cases that return a Verdict."""

import contextlib
import json
import multiprocessing
import os
import signal
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import harness
import local_cluster
from harness import DISKLESS_CONTROLLERS, IS_CONTROL, KIB, MIB  # noqa: F401
from local_cluster import list_descendants, run_wutong, wait_until  # noqa: F401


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


def run_case(case, node_count=3, disk_size="512M", settings=None, timeout=200, **cluster_options):
    """Exits with 0 or 1 according to the Verdict of `case(cluster)`, and with 2 if it has none."""

    def check_verdict(cluster):
        verdict = case(cluster)
        return not verdict.is_correct, f"expected {verdict.expected}, got {verdict.actual}"

    harness.run_case(check_verdict, node_count, timeout, disk_size=disk_size,
                     settings={"uses_busy_polling": False, **(settings or {})}, checks_stop=False,
                     **cluster_options)
