"""Starts local clusters for checks. The working directory is the project checkout."""

import contextlib
import functools
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

WUTONG = Path(os.environ.get("WUTONG", "build/wutong")).resolve()


def run_command(*arguments: object, timeout: float = 600, env: dict[str, str] | None = None) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout, env=os.environ | (env or {})
    )
    if result.returncode != 0:
        detail = " ".join((result.stdout + result.stderr).split())[-150:]
        sys.exit(f"{Path(command[0]).name} exited {result.returncode}: {detail}")
    return result.stdout.strip()


class Cluster:
    def __init__(self, directory: Path, options: list[object]) -> None:
        self.directory, self.options = directory, options
        self.mounts: list[Path] = []

    def start_all(self) -> None:
        output = run_command(WUTONG, "local", "up", self.directory, *self.options)
        self.mounts = [Path(mount) for mount in output.splitlines()[-1].split(",")]

    def stop_all(self) -> None:
        # The exit code 3 reports unsaved writes to files that are still open.
        run_command("sh", "-c", '"$@" || [ $? = 3 ]', "sh", WUTONG, "local", "down", self.directory)

    def start_node(self, index: int) -> None:
        run_command(WUTONG, "local", "start", self.directory, index)

    def signal_node(self, index: int, number: signal.Signals) -> None:
        os.kill(int((self.directory / f"node/{index}/pid").read_text()), number)

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"node/{index}/data"

    def wait_until_healthy(self, mount: Path, timeout: float = 120) -> None:
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            command = [str(WUTONG), "status", str(mount), "--json"]
            output = subprocess.run(command, capture_output=True, timeout=60).stdout
            if output and json.loads(output)["health"] == "ok":
                return
            time.sleep(0.5)
        sys.exit(f"health is not ok after {timeout} s")


@contextlib.contextmanager
def start_wutong(node_count: int, *options: object) -> Iterator[Cluster]:
    if not WUTONG.exists():
        sys.exit("build/wutong is missing: run scripts/build.sh")
    directory = Path(tempfile.mkdtemp(prefix="check-", dir="/var/tmp"))
    directory.chmod(0o755)
    cluster = Cluster(directory / "cluster", ["--nodes", node_count, *options])
    try:
        cluster.start_all()
        yield cluster
    finally:
        cluster.stop_all()
        shutil.rmtree(directory)


def add_timeout(
    check: Callable[[Cluster], None], timeout: float = 120
) -> Callable[[Cluster], None]:
    """Runs `check` in a new process group. Killing it ends its processes and descriptors."""

    @functools.wraps(check)
    def run_in_child(cluster: Cluster) -> None:
        receiver, sender = multiprocessing.Pipe(duplex=False)
        if (pid := os.fork()) == 0:
            try:
                os.setpgrp()
                check(cluster)
                sender.send("")
            except BaseException as error:
                sender.send(str(error) or repr(error))
            finally:
                os._exit(0)
        try:
            assert receiver.poll(timeout), f"expected a result within {timeout} s, got none"
            message = receiver.recv()
            assert not message, message
        finally:
            os.killpg(pid, signal.SIGKILL)

    return run_in_child
