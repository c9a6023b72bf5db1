"""Summarizes a checked record."""

from collections import Counter

from .bystanders import SLEEPING_OPERATIONS
from .checker import is_answered
from .history import NO_REPLY, Fault, Operation, Violation


def find_longest_stall(operations: list[Operation], fault: Fault) -> Operation | None:
    """Returns the longest operation during `fault` on any other node."""
    return max((item for item in operations
                if item.node not in fault.nodes and item.error != NO_REPLY
                and item.name not in SLEEPING_OPERATIONS
                and item.start <= fault.end and fault.start <= item.end),
               key=lambda operation: operation.end - operation.start, default=None)


def format_report(operations: list[Operation], faults: list[Fault],
                  violations: list[Violation]) -> str:
    lines = []
    for fault in faults:
        stall = find_longest_stall(operations, fault)
        lines.append(f"{fault.kind} of nodes {fault.nodes}: ended after "
                     f"{fault.end - fault.start:.1f} s")
        if stall:
            lines[-1] += (f", longest stall elsewhere {stall.end - stall.start:.2f} s "
                          f"({stall.name} on node {stall.node}, from "
                          f"{stall.start - fault.start:+.1f} s)")
    lines.append(f"operations: {dict(Counter(item.name for item in operations).most_common())}")
    failures = Counter(item.error for item in operations if not is_answered(item))
    lines.append(f"failed operations: {dict(failures)}")
    for kind, count in Counter(violation.kind for violation in violations).items():
        lines += [str(violation) for violation in violations if violation.kind == kind][:5]
        lines.append(f"{kind}: {count} in all")
    lines.append(f"{len(operations)} operations, {len(violations)} violations")
    return "\n".join(lines)
