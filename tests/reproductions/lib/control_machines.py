"""A cluster in network namespaces, with faults on whole machines and on their etcd members.

The working directory is a project checkout. Needs root.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from local_cluster import (
    WUTONG,
    is_process_running,
    list_descendants,
    read_mount_table,
    run_wutong,
    wait_until,
)
from namespace_cluster import NamespaceCluster, get_host

IS_CONTROL_RUN = "--control" in sys.argv[1:]
SCRIPT_TIMEOUT = 200
DEFAULT_SETTINGS = {"uses_busy_polling": False, "memory_budget": "128M"}

# Prints the monotonic time after each published file, or the errno of a failed call.
PUBLISHER_SOURCE = """
import itertools, os, sys, time
for index in itertools.count():
    path = f"{sys.argv[1]}/{os.getpid()}.{index % 200}"
    try:
        with open(path + ".part", "wb") as file:
            file.write(bytes(20000))
        os.rename(path + ".part", path)
        print(time.monotonic(), flush=True)
    except OSError as error:
        print("errno", error.errno, flush=True)
    time.sleep(0.02)
"""


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class Publisher:
    """A process that publishes files by rename on one mount."""

    def __init__(self, cluster, index):
        self._output = tempfile.TemporaryFile(dir=cluster.directory)
        self._process = cluster.start_process(
            [sys.executable, "-c", PUBLISHER_SOURCE, cluster.mounts[index]], stdout=self._output
        )

    def list_stalls(self, start_time, min_duration=0.5):
        """Returns the intervals without a completed call since `start_time`, in seconds."""
        lines = os.pread(self._output.fileno(), 1 << 26, 0).decode().split("\n")[:-1]
        times = [float(line) for line in lines if not line.startswith("errno")]
        times = [start_time, *(value for value in times if value > start_time), time.monotonic()]
        return [
            round(end - start, 1)
            for start, end in zip(times, times[1:])
            if end - start >= min_duration
        ]


class MachineCluster(NamespaceCluster):
    def __init__(self, directory, node_count, settings=None):
        super().__init__(directory, node_count, "512M", DEFAULT_SETTINGS | (settings or {}))
        self.processes = []
        self._launch_log_sizes = {}
        self.cleanup = contextlib.ExitStack()  # Runs after the nodes have exited.

    def start_process(self, command, **options):
        self.processes.append(subprocess.Popen(list(map(str, command)), **options))
        return self.processes[-1]

    def launch_node(self, index):
        """Starts the node without waiting until it has joined."""
        self._launch_log_sizes[index] = len(self.read_log(index))
        self.start_process(
            [
                "nsenter",
                f"--net=/proc/{self._namespaces[index].pid}/ns/net",
                WUTONG,
                "node",
                "start",
                "--config",
                self.get_config_path(index),
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def list_machine_processes(self, index):
        return (
            [self.get_pid(index), *list_descendants(self.get_pid(index))]
            if self.is_node_running(index)
            else []
        )

    def find_child(self, index, name):
        for pid in self.list_machine_processes(index):
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/comm").read_text().strip() == name:
                    return pid
        return None

    def kill_machines(self, *indexes):
        """Stops every process of the machines before it kills any, so that none reacts."""
        pids = [pid for index in indexes for pid in self.list_machine_processes(index)]
        send_signal(pids, signal.SIGSTOP)
        send_signal(pids, signal.SIGKILL)
        time.sleep(0.1)
        for index in indexes:  # A power loss also ends the kernel's FUSE connection.
            subprocess.run(
                ["umount", "-f", "-l", "-c", self.mounts[index]], capture_output=True, timeout=20
            )
        wait_until(lambda: not any(map(is_process_running, pids)), 20)

    def block_ports(self, index, ports):
        for field in ("dport", "sport"):
            self.add_input_rule(index, f"tcp {field} {{ {', '.join(map(str, ports))} }} drop")

    def drop_all_packets(self, index, seconds):
        """Detaches the machine's port from the switch. Returns an upper bound on the duration."""
        start_time = time.monotonic()
        self._switch.configure_network(f"link set port{self._namespaces[index].pid} nomaster")
        time.sleep(max(0, start_time + seconds - time.monotonic()))
        self._switch.configure_network(f"link set port{self._namespaces[index].pid} master switch")
        return time.monotonic() - start_time

    def set_switch_state(self, state):
        self._switch.configure_network(f"link set switch {state}")

    def prepare_takeover(self, index):
        run_wutong(
            "node",
            "take-over",
            "--other-controllers-are-lost",
            "--config",
            self.get_config_path(index),
        )

    def get_status(self, index=0):
        return json.loads(
            run_wutong(
                "status", "--config", self.get_config_path(index), "--json", timeout=30
            ).stdout
        )

    def find_active_controller(self, observer):
        address = self.get_status(observer).get("active_controller")
        return next(
            (index for index in range(self.node_count) if address == f"{get_host(index)}:7400"),
            None,
        )

    def list_warning_codes(self, index):
        return [warning["code"] for warning in self.get_status(index)["warnings"]]

    def is_mount_served(self, index):
        """A starting node first covers its mount point with a mount that gives ENOTCONN."""
        log = self.read_log(index)[self._launch_log_sizes.get(index, 0):]
        return f" {self.mounts[index]} " in read_mount_table() and (
            "mounted at" in log or "continuing the mount" in log
        )

    def measure_write(self, index, timeout):
        """Returns the duration of a mkdir, write and close, or None after `timeout`."""
        wait_until(lambda: self.is_mount_served(index), 20)
        start_time = time.monotonic()
        path = self.mounts[index] / f"probe{time.monotonic_ns()}"
        process = self.start_process(["sh", "-c", 'mkdir "$0" && echo frame > "$0/file"', path])
        try:
            assert process.wait(timeout) == 0, f"the write on node{index} failed"
        except subprocess.TimeoutExpired:
            return None
        return round(time.monotonic() - start_time, 1)

    def stop(self):
        for process in self.processes:
            process.kill()
        self.kill_machines(*range(self.node_count))
        self.cleanup.close()
        super().stop()


def raise_timeout(*_):
    raise TimeoutError("the script was terminated or exceeded its timeout")


def run_check(check, node_count, settings=None, prepare=None, timeout=SCRIPT_TIMEOUT):
    """Runs `check(cluster)`, which returns (is_promise_kept, message), and exits with 0, 1 or 2."""
    directory = Path(tempfile.mkdtemp(prefix="control-", dir="/var/tmp"))
    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, raise_timeout)
    signal.alarm(timeout)
    cluster = None
    try:
        cluster = MachineCluster(directory, node_count, settings)
        if prepare:
            prepare(cluster)
        cluster.start()
        is_promise_kept, message = check(cluster)
        exit_status = 0 if is_promise_kept else 1
    except Exception as error:
        traceback.print_exc()
        exit_status, message = 2, f"expected the setup to succeed, got {error!r}"
    finally:
        signal.alarm(0)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in [
                *directory.glob("node/*/log"),
                *directory.glob("node/*/data/etcd/etcd.log"),
            ]:
                shutil.copy(
                    path, f"{log_directory}/{path.relative_to(directory).parts[1]}.{path.name}"
                )
        if cluster:
            cluster.stop()
        shutil.rmtree(directory)
    print(message, flush=True)
    sys.exit(exit_status)
