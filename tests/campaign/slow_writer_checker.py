"""Checks the files of slow_writers.py: what must be durable, listed as interrupted, and refused."""

import os
from collections import defaultdict
from collections.abc import Iterator

from .history import Fault, Operation, Violation
from .slow_writers import LOSS_PROBES

MAX_DIRTY_SECONDS = 5


def has_aged(operation: Operation, faults: list[Fault]) -> bool:
    """Whether MAX_DIRTY_SECONDS without any fault passed before the next fault of its node."""
    deadline = operation.end + MAX_DIRTY_SECONDS
    for fault in faults:
        if fault.start < deadline and fault.end > operation.end:
            if operation.node in fault.nodes:
                return False
            deadline += fault.end - max(fault.start, operation.end)
    return True


def check_file(history: list[Operation], is_listed: bool,
               faults: list[Fault]) -> Iterator[Violation]:
    successes = {item.name: item for item in history if item.error is None}
    close = successes.get("slow_close")
    writes = [item for item in history if item.name == "slow_write" and item.error is None]
    durable_size = max((write.arguments["size"] for write in writes
                        if close or write.arguments["method"] or has_aged(write, faults)),
                       default=0)
    if "slow_read" not in successes:
        if durable_size > 0 or "directory_fsync" in successes:
            yield Violation("durability", "the file does not exist", history)
        return
    size, correct_size, wrong_byte_count = successes["slow_read"].result
    if wrong_byte_count > 0:
        yield Violation("corrupt", "the file has bytes that nobody wrote", history)
    if correct_size < durable_size:
        yield Violation("durability", f"expected at least {durable_size} bytes", history)
    probes = [item for item in history if item.name in LOSS_PROBES]
    if writes and correct_size < writes[-1].arguments["size"]:
        if not is_listed or any(probe.error != "EIO" for probe in probes):
            yield Violation("lost_write", "a file that lacks an accepted write is usable, or is "
                            "not listed", history)
    elif close and any(probe.error == "EIO" for probe in probes):
        yield Violation("lost_write", "a closed file counts as having lost writes", history)
    # A close that reports an error may have succeeded.
    may_be_closed = (any(item.name == "slow_close" for item in history)
                     and correct_size == writes[-1].arguments["size"])
    if size > 0 and not may_be_closed and not is_listed:
        yield Violation("interrupted", "an unclosed file is not listed", history)
    if close and has_aged(close, faults) and is_listed:
        yield Violation("interrupted", "a closed file is listed", history)


def check_slow_writers(operations: list[Operation], faults: list[Fault]) -> Iterator[Violation]:
    """`faults` must be in order of time."""
    histories, listed_names = defaultdict(list), set()
    for operation in operations:
        if operation.name == "interrupted":
            listed_names = set(operation.result)
        else:
            histories[operation.path].append(operation)
    for path, history in histories.items():
        yield from check_file(history, os.path.basename(path) in listed_names, faults)
