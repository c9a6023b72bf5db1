"""Runs `wutong bench night` on a local cluster, with one process for each node."""

import json
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from support import WUTONG, Report

EXIT_TIMEOUT_SECONDS = 300


@dataclass
class SlowOperation:
    node_index: int
    start_time: float  # Unix time.
    seconds: float


class NightLoad:
    """Stores the output of each process in `output_directory`."""

    def __init__(self, mounts: list[Path], output_directory: Path, arguments: list[object],
                 faulty_indexes: set[int]) -> None:
        self._mounts = mounts
        self._output_directory = output_directory
        self._arguments = arguments
        self._faulty_indexes = faulty_indexes
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        # Each thread replaces its state file after every frame, which would saturate one disk.
        self._state_directory = tempfile.TemporaryDirectory(dir="/dev/shm")
        output_directory.mkdir()

    def __enter__(self) -> "NightLoad":
        for index in range(len(self._mounts)):
            self.start_process(index)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes.values():
            process.kill()
        self._state_directory.cleanup()

    def start_process(self, index: int) -> None:
        """Resumes the node's load if it was killed."""
        # Host 0 combines the results, so the controllers, which may be killed, are the last hosts.
        host_index = len(self._mounts) - 1 - index
        command = [WUTONG, "bench", "night", "--mounts", self._mounts[index], "--seed", 1,
                   "--host-index", host_index, "--host-count", len(self._mounts),
                   "--state-directory", f"{self._state_directory.name}/{index}", *self._arguments]
        if index in self._faulty_indexes:
            command.append("--omit-latency")
        with (self._output_directory / f"{index}.log").open("ab") as log:
            self._processes[index] = subprocess.Popen(list(map(str, command)), stdout=log,
                                                      stderr=log)

    def kill_process(self, index: int) -> None:
        self._processes[index].kill()
        self._processes[index].wait()

    def _read_output(self, index: int) -> str:
        return (self._output_directory / f"{index}.log").read_text(errors="replace")

    def wait_for_start_time(self) -> float:
        """Returns the Unix time of the timeline's origin."""
        index = len(self._mounts) - 1
        while not (match := re.search(r"start_time=(\S+)\n", self._read_output(index))):
            if self._processes[index].poll() is not None:
                raise SystemExit(f"the load did not start: {self._read_output(index)}")
            time.sleep(0.1)
        return float(match[1])

    def wait_for_report(self) -> Report:
        """Returns the figures of all nodes. Exits if any process had an error."""
        for index, process in self._processes.items():
            if process.wait(EXIT_TIMEOUT_SECONDS) != 0:
                raise SystemExit(f"the load on node {index} exited with {process.returncode}: "
                                 f"{self._read_output(index)}")
        return dict(json.loads(self._read_output(len(self._mounts) - 1).splitlines()[-1]))

    def list_slow_operations(self) -> list[SlowOperation]:
        return [SlowOperation(index, float(end_time) - float(seconds), float(seconds))
                for index in self._processes
                for seconds, end_time in re.findall(r"took (\S+) s and ended at (\S+)",
                                                    self._read_output(index))]
