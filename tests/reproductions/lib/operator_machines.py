"""Clusters that are set up with `wutong init` and `wutong join`, in private namespaces. Needs root.

Each machine has its own address, and the directories etc (/etc/wutong), lib (/var/lib/wutong),
run (/run/wutong), disks and farm (the mount point).
"""

import contextlib
import ctypes
import json
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from forced_stop import get_forced_stop_arguments
from harness import IS_CONTROL, KIB, MIB  # noqa: F401
from local_cluster import WUTONG, poll_until, read_mount_table

IS_VERBOSE = "--verbose" in sys.argv
MNT_DETACH = 2
FileSizes = dict[str, int]


class PromiseBroken(Exception):
    """The message has the form `expected ..., got ...`."""


class Machine:
    def __init__(self, root_directory: Path, index: int, program: Path) -> None:
        self.name, self.host, self.program = f"node{index}", f"10.0.0.{index + 1}", program
        self.directory = root_directory / self.name
        self.config_path = self.directory / "etc/wutong.toml"
        self.disk_path = self.directory / "disks/a"
        self.mount = self.directory / "farm"
        for path in (self.disk_path.parent, self.mount):
            path.mkdir(parents=True, exist_ok=True)

    def try_command(
        self, *arguments: object, timeout: float = 90, uses_config: bool = True
    ) -> subprocess.CompletedProcess[str]:
        """Runs a wutong command. The return code is 124 after `timeout` seconds."""
        command = [
            self.program,
            *arguments,
            *(["--config", self.config_path] if uses_config else []),
        ]
        start_time = time.monotonic()
        result = subprocess.run(
            ["timeout", "--kill-after=2", str(timeout), *map(str, command)],
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
        )
        if IS_VERBOSE and "--json" not in arguments and arguments[0] != "token":
            text = " ".join(str(argument)[-50:] for argument in arguments[:4])
            output = (result.stdout + result.stderr).strip()
            output = output if len(output) < 2500 else output[:1200] + "\n...\n" + output[-1200:]
            if arguments[0] in ("init", "join") or arguments[:2] == ("node", "start"):
                text, output = (
                    " ".join(map(str, arguments[: 1 + (arguments[0] == "node")])),
                    result.stderr.strip(),
                )
            print(
                f"{self.name}$ {text} -> {result.returncode} "
                f"({time.monotonic() - start_time:.1f} s) {output}",
                flush=True,
            )
        return result

    def run_command(self, *arguments: object, **options: Any) -> str:
        result = self.try_command(*arguments, **options)
        assert result.returncode == 0, (
            f"{self.name}: wutong {' '.join(str(a)[:40] for a in arguments[:3])}: expected "
            "exit code 0, "
            f"got {result.returncode}: {' '.join(result.stderr.split())}"
        )
        return result.stdout.strip()

    def configure_node(
        self,
        token: str | None,
        *settings: str,
        disk_size: str = "512M",
        has_mount_point: bool = True,
    ) -> None:
        """Runs `join`, or `init` if token is None."""
        arguments: list[object] = ["join", token] if token else ["init"]
        arguments += ["--name", self.name, "--address", self.host, "--disk-size", disk_size]
        if "has_disk=false" not in settings:
            arguments += ["--disk", self.disk_path]
        if has_mount_point:
            arguments += ["--mount", self.mount]
        for setting in (
            f"data_directory={self.directory}/lib",
            f"runtime_directory={self.directory}/run",
            "web_address=",
            "disk_prewrite_size=0",
            "uses_busy_polling=false",
            *settings,
        ):
            arguments += ["--set", setting]
        self.run_command(*arguments)

    def issue_token(self) -> str:
        return self.run_command("token")

    def start_node(self) -> None:
        self.run_command("node", "start")

    def stop_node(self) -> None:
        self.run_command(*get_forced_stop_arguments(self.program))

    def get_process_id(self) -> int:
        return int((self.directory / "run/pid").read_text())

    def is_node_running(self) -> bool:
        with contextlib.suppress(OSError, ValueError):
            return (
                str(self.config_path) in Path(f"/proc/{self.get_process_id()}/cmdline").read_text()
            )
        return False

    def signal_node(self, number: signal.Signals) -> None:
        os.kill(self.get_process_id(), number)

    def kill_node(self) -> None:
        self.signal_node(signal.SIGKILL)
        assert poll_until(lambda: not self.is_node_running(), 10), f"{self.name} survived SIGKILL"

    def erase_system_disk(self) -> None:
        """Deletes what a re-image deletes. The node must not be running. The data disks stay."""
        time.sleep(1)  # The node's children exit.
        subprocess.run(
            ["umount", "--lazy", "--force", "--no-canonicalize", self.mount], capture_output=True
        )
        for name in ("etc", "lib", "run"):
            shutil.rmtree(self.directory / name)

    def set_config_key(self, key: str, value: object) -> None:
        lines = [
            line
            for line in self.config_path.read_text().splitlines()
            if not line.startswith(f"{key} ")
        ]
        self.config_path.write_text("\n".join([*lines, f"{key} = {json.dumps(value)}", ""]))

    def get_status(self) -> dict[str, Any]:
        result = self.try_command("status", "--json", timeout=20)
        return (
            json.loads(result.stdout)
            if result.returncode == 0
            else {"health": None, "warnings": []}
        )

    def describe_status(self) -> str:
        status = self.get_status()
        return (
            f"health {status['health']}, warnings "
            f"{[warning['code'] for warning in status['warnings']]}"
        )

    def wait_for_health(self, timeout: int = 60) -> None:
        self.run_command("node", "wait", "--timeout", timeout, timeout=timeout + 20)

    def wait_for_copies(self, timeout: int = 90) -> None:
        """Unlike `wait_for_health`, does not wait for a spare controller."""
        assert poll_until(lambda: self.get_status()["health"] == "ok", timeout), (
            f"{self.name}: expected health ok, got {self.describe_status()}"
        )

    def restart_if_node_exits(self, timeout: float) -> None:
        """Does what Restart=on-failure in wutong.service does, if a restore has ended the node."""
        if poll_until(lambda: not self.is_node_running(), timeout):
            assert not IS_CONTROL and "the cluster was restored" in self.read_log(), (
                f"{self.name} has exited for another reason"
            )
            time.sleep(1)
            self.start_node()

    def read_log(self) -> str:
        return (self.directory / "run/log").read_text(errors="replace")


def run_in_parallel(function: Callable[[Machine], object], machines: list[Machine]) -> list[Any]:
    with ThreadPoolExecutor(max(1, len(machines))) as executor:
        return list(executor.map(function, machines))


def run_while_stopped(servers: list[Machine], command: str) -> None:
    run_in_parallel(Machine.stop_node, servers)
    time.sleep(1)
    for server in servers:
        subprocess.run(command, shell=True, check=True, cwd=server.directory)
    run_in_parallel(Machine.start_node, servers)
    run_in_parallel(Machine.wait_for_health, servers)


def create_cluster(
    root_directory: Path,
    machine_count: int,
    *settings: str,
    program: Path = WUTONG,
    machine_settings: dict[int, list[str]] | None = None,
    **options: Any,
) -> list[Machine]:
    machines = [Machine(root_directory, index, program) for index in range(machine_count)]
    for index, machine in enumerate(machines):
        token = machines[0].issue_token() if index else None
        machine.configure_node(
            token, *settings, *(machine_settings or {}).get(index, []), **options
        )
        machine.start_node()
        assert poll_until(lambda: len(machines[0].get_status().get("nodes", [])) > index, 40), (
            f"{machine.name} did not join within 40 s"
        )
    run_in_parallel(Machine.wait_for_health, machines)
    return machines


def call_with_timeout(function: Callable[[], object], timeout: float) -> Any:
    """Calls function in a child process. Returns its result, its exception or a TimeoutError."""
    receiver, sender = multiprocessing.Pipe(duplex=False)

    def send_result() -> None:
        try:
            sender.send(function())
        except Exception as error:
            sender.send(error)

    process = multiprocessing.get_context("fork").Process(target=send_result, daemon=True)
    process.start()
    result = (
        receiver.recv() if receiver.poll(timeout) else TimeoutError(f"no return in {timeout} s")
    )
    process.kill()
    process.join(2)
    return result


def generate_content(name: str, size: int) -> bytes:
    return random.Random(name).randbytes(size)


def write_files(
    machines: list[Machine],
    prefix: str,
    file_count: int,
    size: int,
    timeout: float = 60,
    thread_count: int = 1,
) -> FileSizes:
    files = {f"{prefix}/{index % 4}/frame.{index}": size for index in range(file_count)}

    def write_file(index: int, name: str) -> None:
        (machines[index % len(machines)].mount / name).write_bytes(generate_content(name, size))

    def write_all() -> None:
        for index in range(4):
            (machines[index % len(machines)].mount / f"{prefix}/{index}").mkdir(
                parents=True, exist_ok=True
            )
        list(ThreadPoolExecutor(thread_count).map(write_file, range(file_count), files))

    error = call_with_timeout(write_all, timeout)
    assert error is None, f"writing {file_count} files: expected success, got {error!r}"
    return files


def find_read_failure(machine: Machine, files: FileSizes, timeout: float = 30) -> str | None:
    """Returns None if every file has its contents on the machine's mount."""

    def read_all() -> str | None:
        failures = []
        for name, size in files.items():
            try:
                if (machine.mount / name).read_bytes() != generate_content(name, size):
                    failures.append(f"{name}: wrong contents")
            except OSError as error:
                failures.append(f"{name}: {error.strerror}")
        return (
            f"{len(failures)} of {len(files)} files unreadable ({failures[0]})"
            if failures
            else None
        )

    result = call_with_timeout(read_all, timeout)
    return None if result is None else str(result)


def abort_mounts(root_directory: Path) -> None:
    for line in reversed(read_mount_table().splitlines()):
        if (mount_point := line.split()[1]).startswith(f"{root_directory}/"):
            subprocess.run(
                ["umount", "--lazy", "--force", "--no-canonicalize", mount_point],
                capture_output=True,
            )


def run_as_init_process(
    scenario: Callable[[Path], str], root_directory: Path, timeout: float
) -> int:
    """Reaps the nodes while a child runs the scenario. The exit of process 1 ends all others."""
    subprocess.run("ip link set lo up && ip address add 10.0.0.1/24 dev lo", shell=True, check=True)
    if (child_id := os.fork()) == 0:
        try:
            message, exit_code = scenario(root_directory), 0
        except PromiseBroken as error:
            message, exit_code = str(error), 1
        except BaseException as error:
            traceback.print_exc()
            message, exit_code = f"expected a complete setup, got {error!r}", 2
        print(message, flush=True)
        os._exit(exit_code)
    deadline = time.monotonic() + timeout
    try:
        while time.monotonic() < deadline:
            process_id, status = os.waitpid(-1, os.WNOHANG)
            if process_id == child_id:
                return os.waitstatus_to_exitcode(status)
            time.sleep(0 if process_id else 0.02)
        print(f"expected a result within {timeout} s, got none")
        return 2
    finally:
        abort_mounts(root_directory)


def detach_inherited_mounts() -> None:
    """A copy of another cluster's mount in this namespace would keep its FUSE connection open."""
    for line in reversed(read_mount_table().splitlines()):
        _, mount_point, file_system_type, *_ = line.split()
        if file_system_type.startswith("fuse") and mount_point.startswith("/var/tmp/"):
            ctypes.CDLL(None).umount2(mount_point.encode(), MNT_DETACH)


def run_scenario(scenario: Callable[[Path], str], timeout: float = 220) -> None:
    """Exits with 0 if scenario returns, with 1 if it raises PromiseBroken, and otherwise with 2."""
    if directory := os.environ.get("SCENARIO_DIRECTORY"):
        assert os.getpid() == 1, "SCENARIO_DIRECTORY is reserved for the process in the namespaces"
        detach_inherited_mounts()
        sys.exit(run_as_init_process(scenario, Path(directory), timeout))
    if os.geteuid() != 0 or not WUTONG.exists():
        print(f"expected root and {WUTONG}, got uid {os.geteuid()} and exists={WUTONG.exists()}")
        sys.exit(2)
    unshare = [
        "unshare",
        "--mount",
        "--propagation=private",
        "--net",
        "--pid",
        "--kill-child",
        "--mount-proc",
    ]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        print("expected permission to create namespaces, got an error")
        sys.exit(2)
    directory = tempfile.mkdtemp(prefix="operator-", dir="/var/tmp")
    try:
        result = subprocess.run(
            [*unshare, sys.executable, *sys.argv],
            env=os.environ | {"SCENARIO_DIRECTORY": directory},
        )
    finally:
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for log_path in Path(directory).glob("*/run/log"):
                shutil.copy(log_path, f"{log_directory}/{log_path.parts[-3]}.log")
        shutil.rmtree(directory, ignore_errors=True)
    sys.exit(result.returncode if result.returncode in (0, 1) else 2)
