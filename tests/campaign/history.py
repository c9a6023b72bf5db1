"""The record of a campaign: a directory of JSON Lines files, one for each client process."""

import errno
import json
import os
import time
from collections.abc import Callable, Iterable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

NO_REPLY = "no reply"
DISCONNECTION_ERRORS = ("ENOTCONN", "ECONNABORTED")
FAULTS_FILE = "faults.json"
XATTR_SUFFIX = "\0xattr"  # Appended to a path, names its extended attribute.


@dataclass(eq=False, slots=True)
class Operation:
    """One request and its reply. Times are seconds since the Unix epoch."""

    node: int
    name: str
    path: str
    start: float
    end: float = float("inf")
    arguments: dict[str, Any] = field(default_factory=dict)
    result: Any = None
    error: str | None = None  # An errno name, or NO_REPLY.

    def __str__(self) -> str:
        return (f"node {self.node} [{self.start:.6f}, {self.end:.6f}] {self.name} {self.path!r} "
                f"{self.arguments or ''} -> {self.error or str(self.result)[:100]}")


@dataclass
class Fault:
    """`nodes` may be fenced, killed or stalled from `start` until the cluster is healthy again."""

    kind: str
    nodes: list[int]
    start: float
    end: float


@dataclass
class Violation:
    kind: str
    description: str
    operations: list[Operation]

    def __str__(self) -> str:
        return "\n    ".join([f"{self.kind}: {self.description}", *map(str, self.operations)])


# The paths whose read-only open has failed with EIO within the operation that is running.
refused_open_paths: list[str] = []


class Recorder:
    """Writes each request before it is sent, so that the record survives the client's death."""

    def __init__(self, directory: Path, node: int) -> None:
        self.is_disconnected = False  # An operation found that the node has exited.
        self._node = node
        self._file = open(directory / f"node{node}-{os.getpid()}-{time.time_ns()}.jsonl", "xb", 0)

    def run_operation(self, name: str, path: str, call: Callable[[], Any],
                      **arguments: Any) -> Operation:
        self._write_line([self._node, name, path, time.time(), arguments])
        operation = Operation(self._node, name, path, time.time(), arguments=arguments)
        try:
            operation.result = call()
        except OSError as error:
            operation.error = errno.errorcode[error.errno]
            self.is_disconnected |= operation.error in DISCONNECTION_ERRORS
        operation.end = time.time()
        self._write_line([operation.start, operation.end, operation.result, operation.error])
        if refused_open_paths:
            self.run_operation("refused_open", "", lambda: None, file=path,
                               opened_path=refused_open_paths.pop(), open_time=operation.start)
        return operation

    def _write_line(self, fields: list[Any]) -> None:
        self._file.write(json.dumps(fields, separators=(",", ":")).encode() + b"\n")


def load_operations(directory: Path) -> list[Operation]:
    """Merges every client's file under `directory`, in order of start time."""
    operations = []
    for path in directory.rglob("*.jsonl"):
        with path.open() as file:
            lines = (json.loads(line) for line in file if line.endswith("\n"))
            for node, name, operation_path, start, arguments in lines:
                start, end, result, error = next(lines, (start, float("inf"), None, NO_REPLY))
                operations.append(
                    Operation(node, name, operation_path, start, end, arguments, result, error))
    return sorted(operations, key=lambda operation: operation.start)


def save_faults(directory: Path, faults: Iterable[Fault]) -> None:
    (directory / FAULTS_FILE).write_text(json.dumps(list(map(asdict, faults)), indent=1))


def load_faults(directory: Path) -> list[Fault]:
    path = directory / FAULTS_FILE
    return [Fault(**fields) for fields in json.loads(path.read_text())] if path.exists() else []
