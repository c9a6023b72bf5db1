"""Checks a record against the promises of docs/promises.md."""

import bisect
import itertools
import math
import os
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from .bystanders import check_bystanders, has_crashed_during
from .contents import MIXED, PARTIAL
from .history import DISCONNECTION_ERRORS, NO_REPLY, XATTR_SUFFIX, Fault, Operation, Violation
from .registers import (ABSENT, IN_PLACE_OPERATIONS, PRESENT, Change, Read, Register, Write,
                        apply_evidence)
from .slow_writer_checker import check_slow_writers
from .slow_writers import LOSS_PROBES, SLOW_DIRECTORY
from .tree_checker import UNKNOWN_OUTCOMES, find_counterexample
from .tree_workload import TREE_PATHS

CREATIONS = ("create", "mkdir", "symlink", "link")
REMOVALS = ("unlink", "rmdir", "removexattr")
APPENDS = ("append", "locked_append", "lock_file_append")
CONTENT_READS = ("read", "follow", "getxattr")
LOOKUPS = ("stat", "read_log", "count_zeros", "list", *CONTENT_READS)
# These open no file, so a fence gives them no reason to fail.
PATH_OPERATIONS = ("stat", "mkdir", "symlink", "link", "chmod", "rename", "truncate", "setxattr",
                   "getxattr", "mknod", "chown", *REMOVALS)
# What a read may see during each operation that writes a whole file.
TRANSIENT_VALUES = {"publish": (PARTIAL,), "fsync": (PARTIAL,), "rewrite": (PARTIAL, MIXED),
                    "msync": (PARTIAL, MIXED)}
# These leave a file with lost writes if their node fails before their flush has ended.
BUFFERED_OPERATIONS = ("rewrite", "msync", "create")
# These open their file for writing, or use such a descriptor.
WRITING_OPERATIONS = (*TRANSIENT_VALUES, *APPENDS, "create", "extend", "punch", "close",
                      "unlocked_write", "slow_create", "slow_write", "slow_close")
# Appended to a path, these name the registers of its attributes.
MODE_SUFFIX = "\0mode"
SIZE_SUFFIX = "\0size"
LINK_COUNT_SUFFIX = "\0links"
SLOW_PREFIX = f"{SLOW_DIRECTORY}/"
MAX_EVIDENCE_COUNT = 6
MAX_OVERLAPPING_COUNT = 20


def is_answered(operation: Operation) -> bool:
    """Whether the operation succeeded, or was refused because of what its path names."""
    if operation.path in TREE_PATHS:
        return operation.error not in UNKNOWN_OUTCOMES
    if operation.name in LOSS_PROBES:
        return operation.error in (None, "EIO")
    if operation.name in (*CREATIONS, "lock_file_append"):
        return operation.error in (None, "EEXIST")
    if operation.name in (*REMOVALS, *LOOKUPS, "rename"):
        return operation.error in (
            None, "ENODATA" if operation.path.endswith(XATTR_SUFFIX) else "ENOENT")
    return operation.error is None


def may_have_applied(operation: Operation) -> bool:
    return operation.error is None or not is_answered(operation)


def list_writes(operation: Operation) -> list[tuple[str, str, tuple[str, ...]]]:
    """Returns the register, value and transient values of each write of `operation`."""
    name, path, arguments = operation.name, operation.path, operation.arguments
    value = arguments.get("version") or PRESENT
    if name in REMOVALS:
        value = ABSENT
    if "link_count" in arguments:
        return [(path, value, ()),
                (arguments["source"] + LINK_COUNT_SUFFIX, str(arguments["link_count"]), ())]
    if name in (*TRANSIENT_VALUES, *CREATIONS, *REMOVALS, *APPENDS, *IN_PLACE_OPERATIONS,
                "setxattr"):
        return [(path, value, TRANSIENT_VALUES.get(name, ()))]
    if name == "rename":
        return [(path, ABSENT, ()), (arguments["target"], value, ())]
    if name == "extend":
        return [(path + SIZE_SUFFIX, str(arguments["size"]), ())]
    return [(path + MODE_SUFFIX, oct(arguments["mode"]), ())] if name == "chmod" else []


def convert_to_read(operation: Operation) -> Read | None:
    """Returns what the answer to `operation` says about its path."""
    if operation.error is not None:
        return Read(operation, PRESENT if operation.error == "EEXIST" else ABSENT)
    if operation.name in CONTENT_READS:
        return Read(operation, operation.result or MIXED)
    if operation.name == "stat":
        return Read(operation, PRESENT, size=operation.result[0])
    if operation.name in (*REMOVALS, "rename", "read_log"):
        return Read(operation, PRESENT)
    return Read(operation, ABSENT) if operation.name in CREATIONS else None


def list_reads(operation: Operation) -> list[tuple[str, Read]]:
    """Returns the register and the read for all that the answer to `operation` shows."""
    reads = [(operation.path, read)] if (read := convert_to_read(operation)) else []
    if operation.name == "stat" and operation.error is None:
        size, mode, link_count = operation.result
        reads += [(operation.path + SIZE_SUFFIX, Read(operation, str(size))),
                  (operation.path + MODE_SUFFIX, Read(operation, oct(mode))),
                  (operation.path + LINK_COUNT_SUFFIX, Read(operation, str(link_count)))]
    return reads


def uses_registers(operation: Operation) -> bool:
    """The contended trees and the slow writers have their own checkers."""
    return operation.path not in TREE_PATHS and not operation.path.startswith(SLOW_PREFIX)


def build_registers(operations: list[Operation]) -> dict[str, Register]:
    registers: dict[str, Register] = defaultdict(Register)
    # A failed operation takes effect, if at all, before its node next completes a new creation.
    completions = defaultdict(list)
    for operation in operations:
        if operation.name == "publish" and operation.error is None:
            completions[operation.node].append((operation.start, operation.end))
    for operation in filter(may_have_applied, operations):
        change = Change(operation, operation.start, operation.end, operation.error is None)
        if operation.error is not None:
            later = completions[operation.node]
            index = bisect.bisect_left(later, (operation.end,))
            change.end = later[index][1] if index < len(later) else math.inf
        for key, value, transient_values in list_writes(operation):
            registers[key].writes.append(Write(change, value, transient_values))
    for operation in filter(is_answered, operations):
        for key, read in list_reads(operation):
            if key == operation.path or key in registers:
                registers[key].reads.append(read)
    return dict(registers)


def describe_invalid_read(key: str, register: Register, read: Read) -> Violation:
    candidates = register.find_candidates(read.operation)
    if read.value == ABSENT:
        kind = "missing"
    elif read.value in (PARTIAL, MIXED):
        kind = "corrupt"
    else:
        kind = "stale"
    expected_values = [write.value for write in candidates]
    writers = [write.change.operation for write in candidates if write.change.operation]
    return Violation(kind, f"{key!r} is {read.value}; expected one of {expected_values}",
                     [read.operation, *writers[:MAX_EVIDENCE_COUNT]])


def check_reads(registers: dict[str, Register]) -> Iterator[Violation]:
    for register in registers.values():
        register.build_index()
    evidence = [(sources[0], read) for register in registers.values() for read in register.reads
                if len(sources := register.find_sources(read)) == 1]
    for write, read in evidence:
        apply_evidence(write, read)
    for key, register in registers.items():
        register.build_index()
        for read in register.reads:
            if not register.find_sources(read):
                yield describe_invalid_read(key, register, read)


def group_by_directory(registers: dict[str, Register]) -> dict[str, dict[str, Register]]:
    children: dict[str, dict[str, Register]] = defaultdict(dict)
    for key, register in registers.items():
        if "\0" not in key:
            directory, name = os.path.split(key)
            children[directory or "."][name] = register
    return children


def check_listed_names(listing: Operation, known: dict[str, Register]) -> Iterator[Violation]:
    names = set(listing.result)
    if len(names) != len(listing.result) or not names <= known.keys():
        yield Violation("listing", "a name is repeated, or no client created it", [listing])


def check_listings(operations: list[Operation],
                   registers: dict[str, Register]) -> Iterator[Violation]:
    """Call after `check_reads`, which indexes the registers."""
    children = group_by_directory(registers)
    for listing in operations:
        if listing.name != "list" or listing.error is not None:
            continue
        names, known = set(listing.result), children[listing.path]
        yield from check_listed_names(listing, known)
        reads = Read(listing, ABSENT), Read(listing, PRESENT)
        for name, register in known.items():
            if not register.find_sources(read := reads[name in names]):
                yield describe_invalid_read(f"{listing.path}/{name}", register, read)


def check_exclusion(operations: list[Operation]) -> Iterator[Violation]:
    """On a name that only creations and removals change, successes of the two must alternate."""
    operations_by_path = defaultdict(list)
    other_paths = set()
    for operation in filter(may_have_applied, operations):
        if operation.name in (*CREATIONS, *REMOVALS):
            operations_by_path[operation.path].append(operation)
        else:
            other_paths.update(key for key, _, _ in list_writes(operation))
    for path in operations_by_path.keys() - other_paths:
        creations = [item for item in operations_by_path[path] if item.name in CREATIONS]
        removals = [item for item in operations_by_path[path] if item.name in REMOVALS]
        for group, inverses, allowed_excess in ((creations, removals, 1), (removals, creations, 0)):
            inverse_starts = [operation.start for operation in inverses]
            successes = sorted((item for item in group if item.error is None),
                               key=lambda operation: operation.end)
            for count, operation in enumerate(successes, 1):
                if count > bisect.bisect_right(inverse_starts, operation.end) + allowed_excess:
                    yield Violation("exclusion", f"{operation.name} succeeded twice on {path!r}",
                                    successes[max(0, count - 2):count])
                    break


def check_appends(operations: list[Operation]) -> Iterator[Violation]:
    appends: dict[str, dict[str, Operation]] = defaultdict(dict)
    for operation in operations:
        if operation.name in APPENDS:
            appends[operation.path][operation.arguments["line"]] = operation
    longest_logs: dict[str, list[str]] = defaultdict(list)
    for read in operations:
        if read.name != "read_log" or read.error is not None:
            continue
        lines, known = set(read.result), appends[read.path]
        if len(lines) != len(read.result) or not lines <= known.keys():
            yield Violation("append", "a line is repeated, or no client appended it", [read])
            continue
        lost = [append for line, append in known.items()
                if append.error is None and append.end < read.start and line not in lines]
        if lost:
            yield Violation("append", "a line is missing", [read, *lost[:MAX_EVIDENCE_COUNT]])
        acknowledged = [line for line in read.result if known[line].error is None]
        shorter, longest_logs[read.path] = sorted([acknowledged, longest_logs[read.path]], key=len)
        if shorter != longest_logs[read.path][:len(shorter)]:
            yield Violation("append", "the order of lines differs from another read's", [read])


def check_locks(operations: list[Operation], clock_tolerance: float) -> Iterator[Violation]:
    """The intervals in which successful operations held one exclusive lock must not overlap."""
    holders = sorted((item for item in operations
                      if item.name == "locked_append" and item.error is None),
                     key=lambda operation: (operation.path, operation.result))
    for first, second in itertools.pairwise(holders):
        if first.path == second.path and second.result[0] + clock_tolerance < first.result[1]:
            yield Violation("lock", "two processes held an exclusive lock", [first, second])


def check_open_files(operations: list[Operation]) -> Iterator[Violation]:
    for operation in operations:
        if (operation.name == "read_open" and operation.error is None
                and operation.result != operation.arguments["version"]):
            yield Violation("open_file", "an open file's contents changed", [operation])


def check_zeros(operations: list[Operation]) -> Iterator[Violation]:
    for operation in operations:
        if operation.name == "count_zeros" and operation.result:
            yield Violation("corrupt", "a read returned zeros that no client wrote", [operation])


def is_node_faulty(operation: Operation, faults: list[Fault]) -> bool:
    start = operation.arguments.get("open_time", operation.start)
    return any(operation.node in fault.nodes and start <= fault.end
               and fault.start <= operation.end for fault in faults)


def list_lost_write_refusals(operations: list[Operation], faults: list[Fault]) -> list[Operation]:
    """Returns the calls whose EIO follows a write of their file that a fault may have dropped.

    No file of a contended tree is ever written, and under faults only `mknod` creates them.
    """
    refusals = []
    for refusal in operations:
        if (refusal.error != "EIO" or refusal.path in TREE_PATHS
                or refusal.name not in ("rename", "link", "fsync", "msync")):
            continue
        path = refusal.arguments.get("source", refusal.path)
        writes = [item for item in operations if item.path == path and item is not refusal
                  and item.name in BUFFERED_OPERATIONS and item.start < refusal.end]
        reports = ("fsync", "msync") if refusal.name in ("fsync", "msync") else ()
        reset_time = max((item.start for item in writes if item.end < refusal.start and (
            item.error is None and (item.arguments.get("truncates") or item.name in reports)
            or item.error == "EIO" and item.name in reports and not is_node_faulty(item, faults))),
            default=-math.inf)
        if any(item.end > reset_time and is_node_faulty(item, faults)
               and (not is_answered(item) or item.end >= refusal.start) for item in writes):
            refusals.append(refusal)
    return refusals


def can_have_lost_writes(refusal: Operation, operations: list[Operation],
                         faults: list[Fault]) -> bool:
    """Whether a fault of its node has interrupted a writer of the file of a `refused_open`."""
    writes = [item for item in operations if item.path == refusal.arguments["file"]
              and item.node == refusal.node and item.name in WRITING_OPERATIONS]
    if any(item.name == "slow_close" and item.error is None for item in writes):
        return False
    # A slow writer's buffered data outlasts its operation, and it can be killed without a close.
    interrupted = [item for item in writes if item.start <= refusal.end and (
        not is_answered(item) or item.path.startswith(SLOW_PREFIX)
        or item.end >= refusal.arguments["open_time"] and is_node_faulty(item, faults))]
    return any(refusal.node in fault.nodes and fault.start <= refusal.end and fault.end >= min(
        item.arguments.get(key, item.start) for key in ("open_time", "writable_since"))
        for item in interrupted for fault in faults)


def check_errors(operations: list[Operation], faults: list[Fault]) -> Iterator[Violation]:
    """Only a node that is itself faulty may fail an operation, and never with a wrong answer."""
    refusal_ids = set(map(id, list_lost_write_refusals(operations, faults)))
    for operation in operations:
        if operation.name == "refused_open" and not can_have_lost_writes(operation, operations,
                                                                         faults):
            yield Violation("error", "a read-only open failed with EIO", [operation])
        if is_answered(operation) or id(operation) in refusal_ids:
            continue
        # A crash fails the writable descriptors, and until their close each new name of their file.
        if (operation.error == "EIO" and operation.path not in TREE_PATHS
                and has_crashed_during(operation, faults)
                and ("writable_since" in operation.arguments
                     or operation.name in ("rename", "link"))):
            continue
        fence_errors = () if operation.name in PATH_OPERATIONS else ("EIO", "ESTALE")
        allowed_errors = (*DISCONNECTION_ERRORS, NO_REPLY, *fence_errors)
        if not is_node_faulty(operation, faults) or operation.error not in allowed_errors:
            yield Violation("error", f"{operation.name} failed with {operation.error}", [operation])


def check_coverage(operations: list[Operation],
                   registers: dict[str, Register]) -> Iterator[Violation]:
    """Every file that should exist at the end must have been read after the last change."""
    last_start = max((item.start for item in operations if list_writes(item)), default=0.0)
    final_reads = [item for item in operations if item.start >= last_start and is_answered(item)]
    read_paths = {item.path for item in final_reads if item.name in CONTENT_READS}
    end = Operation(0, "end", "", math.inf)
    unread_paths = [key for key, register in registers.items() if key not in read_paths
                    and all(":" in write.value for write in register.find_candidates(end))]
    if unread_paths:
        yield Violation("unverified", f"{len(unread_paths)} files were not read at the end, such "
                        f"as {unread_paths[0]!r}", [])


def check_trees(operations: list[Operation]) -> Iterator[Violation]:
    for path in TREE_PATHS:
        history = [operation for operation in operations if operation.path == path]
        if counterexample := find_counterexample(history):
            failed = counterexample.operation
            states = " or ".join({f"[{' '.join(tree.describe_entries())}]"
                                  for tree in counterexample.trees})
            overlapping = [item for item in history if item is not failed and item.error is None
                           and item.start <= failed.end and failed.start <= item.end]
            yield Violation("linearizability", f"no order explains the first call; {path!r} was "
                            f"{states} before it and the successful calls that overlap it",
                            [failed, *overlapping[:MAX_OVERLAPPING_COUNT]])


def find_violations(operations: list[Operation], faults: list[Fault],
                    clock_tolerance: float = 0) -> list[Violation]:
    """`clock_tolerance` bounds the difference, in seconds, between any two recorded clocks."""
    operations = sorted((replace(item, end=item.end + clock_tolerance) for item in operations),
                        key=lambda operation: operation.start)
    faults = [replace(fault, end=fault.end + clock_tolerance) for fault in faults]
    violations = list(check_errors(operations, faults))
    # On a node without a fault, the refusal of a new name has had no effect.
    refusal_ids = {id(item) for item in list_lost_write_refusals(operations, faults)
                   if item.name in ("rename", "link") and not is_node_faulty(item, faults)}
    operations = [item for item in operations if id(item) not in refusal_ids]
    violations += [*check_trees(operations), *check_slow_writers(
        [item for item in operations if item.path.startswith(SLOW_PREFIX)], faults)]
    operations = list(filter(uses_registers, operations))
    registers = build_registers(operations)
    return [*violations, *check_reads(registers), *check_listings(operations, registers),
            *check_exclusion(operations), *check_appends(operations),
            *check_locks(operations, clock_tolerance), *check_open_files(operations),
            *check_zeros(operations), *check_bystanders(operations, faults),
            *check_coverage(operations, registers)]
