"""Checks reads against writes, treating each path as a linearizable register.

A read is valid if it matches a write that had started when the read ended, and that no other write
definitely followed before the read started. A read that only one write explains is also evidence:
that write took effect, before the read ended, and was still current after the read started. So once
a node has seen a rename, every later read must see both of its halves.
"""

import bisect
import itertools
import math
from dataclasses import dataclass

from .contents import get_version_size
from .history import Operation

ABSENT = "absent"
PRESENT = "present"  # Written for a directory or an empty file; read if only existence is known.
# Their own node can see these before they are durable, and a fault can then undo them.
BUFFERED_OPERATIONS = ("publish", "fsync", "rewrite", "msync", "create", "append", "locked_append",
                       "extend")
# These are atomic, but reading a file takes several system calls, between which they can occur.
IN_PLACE_OPERATIONS = ("truncate", "punch")


@dataclass(eq=False, slots=True)
class Change:
    """Bounds the time at which an operation's writes took effect together."""

    operation: Operation | None
    start: float
    end: float
    is_certain: bool


@dataclass(eq=False, slots=True)
class Write:
    change: Change
    value: str
    # What a read may see instead of `value` during the operation, or after it has failed.
    transient_values: tuple[str, ...] = ()
    last_read_start: float = -math.inf


@dataclass(eq=False, slots=True)
class Read:
    operation: Operation
    value: str
    size: int | None = None  # Of a PRESENT regular file.


def is_transient_match(write: Write, read: Read) -> bool:
    operation = write.change.operation
    if operation is None:
        return False
    if operation.name in IN_PLACE_OPERATIONS:
        return (read.operation.name == "read" and read.value != ABSENT
                and read.operation.start <= operation.end)
    return (bool(write.transient_values)
            and (read.value == PRESENT or read.value in write.transient_values)
            and (operation.error is not None or read.operation.start <= operation.end))


def is_match(write: Write, read: Read) -> bool:
    if read.value != PRESENT:
        return read.value == write.value
    return write.value != ABSENT and (
        read.size is None or write.value == PRESENT or read.size == get_version_size(write.value))


class Register:
    def __init__(self) -> None:
        self.writes = [Write(Change(None, -math.inf, -math.inf, is_certain=True), ABSENT)]
        self.reads: list[Read] = []

    def build_index(self) -> None:
        """Call before `find_candidates`, and again after `apply_evidence`."""
        self.writes.sort(key=lambda write: write.change.end)
        self._ends = [write.change.end for write in self.writes]
        starts = (write.change.start for write in reversed(self.writes))
        self._suffix_starts = list(itertools.accumulate(starts, min))[::-1]
        # For each prefix of `writes`: the write that was current latest, until when, and until
        # when any other was.
        self._latest_writes = []
        latest, latest_time, other_time = self.writes[0], -math.inf, -math.inf
        for write in self.writes:
            if write.change.is_certain:
                current_time = max(write.change.start, write.last_read_start)
                other_time = max(other_time, min(latest_time, current_time))
                if current_time > latest_time:
                    latest, latest_time = write, current_time
            self._latest_writes.append((latest, latest_time, other_time))

    def find_candidates(self, operation: Operation) -> list[Write]:
        """Returns the writes that can have been current at some time during `operation`."""
        ended_count = bisect.bisect_left(self._ends, operation.start)
        latest, latest_time, other_time = self._latest_writes[ended_count - 1]
        candidates = [latest] if other_time <= latest.change.end < latest_time else []
        for index in range(bisect.bisect_left(self._ends, latest_time), len(self.writes)):
            if self._suffix_starts[index] > operation.end:
                break
            if self.writes[index].change.start <= operation.end:
                candidates.append(self.writes[index])
        return candidates

    def find_sources(self, read: Read) -> list[Write]:
        return [write for write in self.find_candidates(read.operation)
                if is_match(write, read) or is_transient_match(write, read)]


def apply_evidence(write: Write, read: Read) -> None:
    """`write` is the only one that explains `read`."""
    writer, reader = write.change.operation, read.operation
    is_local_preview = (writer is not None and writer.name in BUFFERED_OPERATIONS
                        and writer.node == reader.node
                        and (writer.error is not None or reader.start <= writer.end))
    if is_local_preview or is_transient_match(write, read):
        return
    write.change.is_certain = True
    write.change.end = min(write.change.end, reader.end)
    write.last_read_start = max(write.last_read_start, reader.start)
