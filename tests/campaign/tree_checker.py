"""Decides whether the history of one tree is linearizable with respect to tree_model.py.

The search reads the starts and ends of the calls in order of time, and keeps every configuration
that explains them. It branches only on the order of changes. For the steps that change nothing, a
configuration has the set of positions that each call in progress can have reached.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from .history import DISCONNECTION_ERRORS, NO_REPLY, Operation
from .tree_model import EMPTY_TREE, Call, Position, Success, Tree

# A call with one of these took effect entirely or not at all. Only a fault may cause them.
UNKNOWN_OUTCOMES = (*DISCONNECTION_ERRORS, NO_REPLY, "EIO", "ESTALE")


class Configuration(NamedTuple):
    tree: Tree
    # Of the calls in progress whose outcome is not explained yet.
    positions: frozenset[tuple[Operation, Position]]


@dataclass
class Counterexample:
    operation: Operation  # The first to end with an outcome that no order explains.
    trees: set[Tree]  # The possible states when it started.


class LinearizationSearch:
    def __init__(self) -> None:
        self.configurations = {Configuration(EMPTY_TREE, frozenset())}
        self._calls: dict[Operation, Call] = {}  # In progress.

    def start_operation(self, operation: Operation) -> None:
        was_idle = not self._calls
        self._calls[operation] = call = Call(operation)
        new_positions = {(operation, position) for position in call.initial_positions}
        self.configurations = {
            self._run_reads(tree.drop_removed_inodes() if was_idle else tree,
                            new_positions | positions)
            for tree, positions in self.configurations}

    def end_operation(self, operation: Operation) -> None:
        """Leaves no configuration if nothing explains the outcome of `operation`."""
        visited, stack = set(self.configurations), list(self.configurations)
        self.configurations = set()
        while stack:
            tree, positions = configuration = stack.pop()
            others = frozenset(item for item in positions if item[0] is not operation)
            if others == positions or operation.error in UNKNOWN_OUTCOMES:
                self.configurations.add(Configuration(tree, others))
            if others != positions:
                successors = set(self._apply_changes(configuration)) - visited
                visited |= successors
                stack += successors
        del self._calls[operation]

    def _run_reads(self, tree: Tree, positions: set[tuple[Operation, Position]]) -> Configuration:
        """Runs every step that leaves `tree` unchanged."""
        explained, stack = set(), list(positions)
        while stack:
            operation, position = stack.pop()
            outcome = self._calls[operation].steps[position.step_index](tree, position)
            if isinstance(outcome, Position):
                if (operation, outcome) not in positions:
                    positions.add((operation, outcome))
                    stack.append((operation, outcome))
            elif isinstance(outcome, Success):
                if operation.error is None and outcome == Success(operation.result):
                    explained.add(operation)
            elif operation.error in outcome:
                explained.add(operation)
        return Configuration(tree,
                             frozenset(item for item in positions if item[0] not in explained))

    def _apply_changes(self, configuration: Configuration) -> Iterator[Configuration]:
        """Yields the result of each change that can be the next."""
        tree, positions = configuration
        for operation, position in positions:
            outcome = self._calls[operation].steps[position.step_index](tree, position)
            if isinstance(outcome, Success) and outcome.changed_tree is not None and (
                    operation.error in UNKNOWN_OUTCOMES
                    or (operation.error is None and operation.result == outcome.result)):
                yield self._run_reads(outcome.changed_tree,
                                      {item for item in positions if item[0] is not operation})


def find_counterexample(operations: list[Operation]) -> Counterexample | None:
    """`operations` must be all the calls on one tree since it was empty."""
    events = [(time, is_end, operation) for operation in operations
              for time, is_end in ((operation.start, False), (operation.end, True))]
    search, initial_trees = LinearizationSearch(), {}
    for _, is_end, operation in sorted(events, key=lambda event: event[:2]):
        if not is_end:
            initial_trees[operation] = {tree for tree, _ in search.configurations}
            search.start_operation(operation)
            continue
        search.end_operation(operation)
        trees = initial_trees.pop(operation)
        if not search.configurations:
            return Counterexample(operation, trees)
    return None
