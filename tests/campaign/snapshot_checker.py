"""Checks that each snapshot is what a power loss at one instant of its creation could have left,
and that it never changes.

Each read of a snapshot is a read of a register at that instant. It shows that a write which
explains it had started, and that the writes which followed those had not ended. One instant must
satisfy all reads of the snapshot, and no change may be in it only in part.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace

from .checker import (LOOKUPS, build_registers, check_listed_names, group_by_directory, is_answered,
                      is_node_faulty, list_reads, uses_registers)
from .history import Fault, Operation, Violation
from .registers import ABSENT, PRESENT, Change, Read, Register
from .snapshot_client import CREATE_SNAPSHOT


@dataclass
class Cut:
    """What the reads of one snapshot show. Each value is the read that shows it."""

    creation: Operation
    started: dict[Change, Operation] = field(default_factory=dict)
    included: dict[Change, Operation] = field(default_factory=dict)
    excluded: dict[Change, Operation] = field(default_factory=dict)

    def add_read(self, key: str, register: Register, read: Read) -> Iterator[Violation]:
        operation = read.operation
        instant = replace(operation, start=self.creation.start, end=self.creation.end)
        candidates = register.find_candidates(instant)
        sources = [write.change
                   for write in register.find_sources(replace(read, operation=instant))]
        if not sources:
            yield Violation("snapshot_cut", f"{key!r} is {read.value}; expected one of "
                            f"{[write.value for write in candidates]}", [self.creation, operation])
            return
        self.started[min(sources, key=lambda change: change.start)] = operation
        if len(sources) == 1:
            self.included[sources[0]] = operation
        last_end = max(change.end for change in sources)
        self.excluded |= {write.change: operation for write in candidates
                          if write.change.is_certain and write.change.start > last_end}

    def add_log(self, register: Register, read: Operation) -> None:
        lines = set(read.result)
        for append in filter(None, (write.change.operation for write in register.writes)):
            change = Change(append, append.start, append.end, append.error is None)
            if append.arguments["line"] in lines:
                self.started[change] = read
            elif change.is_certain:
                self.excluded[change] = read

    def check_instant(self) -> Iterator[Violation]:
        for change in self.included.keys() & self.excluded.keys():
            yield Violation("snapshot_cut", "the snapshot has only a part of a change", [
                self.creation, change.operation, self.included[change], self.excluded[change]])
        creation = Change(self.creation, self.creation.start, self.creation.end, is_certain=True)
        latest = max([creation, *self.started], key=lambda change: change.start)
        earliest = min([creation, *self.excluded], key=lambda change: change.end)
        if earliest.end < latest.start:
            yield Violation("snapshot_cut", "the snapshot is from before the end of the first "
                            "operation, and from after the start of the second",
                            [earliest.operation, latest.operation, *filter(None, [
                                self.excluded.get(earliest), self.started.get(latest)])])


def check_cut(creation: Operation, reads: Iterable[Operation], registers: dict[str, Register],
              children: dict[str, dict[str, Register]]) -> Iterator[Violation]:
    cut = Cut(creation)
    for operation in reads:
        if operation.name == "list" and operation.error is None:
            names, known = set(operation.result), children[operation.path]
            yield from check_listed_names(operation, known)
            for name, register in known.items():
                yield from cut.add_read(f"{operation.path}/{name}", register,
                                        Read(operation, PRESENT if name in names else ABSENT))
        elif operation.name == "read_log" and operation.error is None:
            cut.add_log(registers[operation.path], operation)
        else:
            for key, read in list_reads(operation):
                if key in registers:
                    yield from cut.add_read(key, registers[key], read)
    yield from cut.check_instant()


def find_snapshot_violations(snapshot_operations: list[Operation], live_operations: list[Operation],
                             faults: list[Fault]) -> Iterator[Violation]:
    """The lists are the records of SnapshotClient and of all other clients, by start time."""
    first_reads: dict[str, dict[tuple[str, str], Operation]] = defaultdict(dict)
    for read in snapshot_operations:
        if not is_answered(read):
            if read.error != "EIO" or not is_node_faulty(read, faults):
                yield Violation("error", f"{read.name} failed with {read.error}", [read])
        elif read.name in LOOKUPS:
            first = first_reads[read.arguments["snapshot"]].setdefault((read.name, read.path), read)
            if (first.result, first.error) != (read.result, read.error):
                yield Violation("snapshot_changed", "two reads of a snapshot differ", [first, read])
    registers = build_registers(list(filter(uses_registers, live_operations)))
    for register in registers.values():
        register.build_index()
    children = group_by_directory(registers)
    for creation in snapshot_operations:
        if creation.name == CREATE_SNAPSHOT:
            yield from check_cut(creation, first_reads[creation.path].values(), registers, children)
