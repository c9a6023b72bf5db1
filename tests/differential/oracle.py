"""Decides whether the results of an execution are those that the manual permits.

A restart must leave the results of the same scenario on local disk. A crash or fence must leave
those of a *variant* on local disk: it releases the node's locks at the fault, and omits the calls
that have failed, and perhaps some changes whose flush has failed. `FaultModel` says which calls
may fail, from docs/restarts.md, docs/posix.md and docs/write-back.md.
"""

import functools
import itertools
import tempfile
from pathlib import Path

from .execution import Execution, run_steps_in_turn
from .scenarios import Scenario, Step

CHANGES = ("write_page", "append_record", "write_frame", "store_page")
CHECKED_FLUSHES = ("sync_file", "sync_mapping", "close_file", "unlock_file", "rename_file")
FLUSHES = (*CHECKED_FLUSHES, "run_child")  # The child ignores the result of its close.
RELEASES = ("close_file", "unlock_file")
PEER_CHANGES = ("overwrite_page", "append_to_path", "overwrite_under_lock",
                "overwrite_second_record", *CHANGES)
# These report that a file has lost writes, through any descriptor and on any node.
LOSS_REPORTS = ("sync_file", "sync_mapping", "rename_file")
FAULT_ERRORS = ("EIO", "ESTALE")


@functools.cache
def run_on_local_disk(steps):
    execution = Execution(Scenario("reference", steps))
    with tempfile.TemporaryDirectory(prefix="wutong-test-", dir="/var/tmp") as name:
        execution.create_files(Path(name), Path(name))
        try:
            run_steps_in_turn([execution], lambda _: len(steps))
        finally:
            execution.kill_actors()
    return execution.results


def list_subsets(items):
    return [set(subset) for size in range(len(items) + 1)
            for subset in itertools.combinations(items, size)]


class FaultModel:
    """The state of an execution at its only crash or fence, and what may follow from it."""

    def __init__(self, execution, faults):
        [number] = [number for number, fault in enumerate(faults) if fault != "restart"]
        self._is_crash = faults[number] == "crash"
        self._steps, self._results = execution.scenario.steps, execution.results
        self.start, self._end = execution.fault_indexes[number], execution.outage_ends[number]
        self._modes = {}  # Of the open local descriptors, by actor and name.
        self._locks = {}  # Whether each local lock is exclusive, by actor and name.
        self._unflushed_indexes = []  # Of the changes that need not be durable.
        self._changed_names = set()  # Since their own last flush; a lock's release is none.
        for index, step in enumerate(self._steps[:self.start]):
            if step.is_local:
                self._apply_step(index, step)

    @property
    def has_exclusive_lock(self):
        return any(self._locks.values())

    def find_error(self, node_has_exclusive_lock):
        """Describes a forbidden result. `node_has_exclusive_lock` includes other executions."""
        failed_keys = {key for key in self._modes if self._may_fail(key, node_has_exclusive_lock)}
        for index in range(self.start, len(self._steps)):
            result = self._results[index]
            if self._must_fail(index):
                if result != "EIO":
                    return f"step {index} must give EIO, because its lock has ended"
            elif result in FAULT_ERRORS and result not in self._list_errors(index, failed_keys):
                return f"step {index} may not give {result}"
        if not any(map(self._matches_variant, self._list_variants())):
            return "no permitted variant has these results"
        return None

    def _apply_step(self, index, step):
        key = step.actor, step.name
        is_release = (step.operation in RELEASES and self._locks.pop(key, False)
                      or step.operation == "unlink_file")
        if step.operation in FLUSHES or is_release:
            self._unflushed_indexes = [item for item in self._unflushed_indexes
                                       if self._steps[item].name != step.name and not is_release]
        if step.operation in FLUSHES:
            self._changed_names.discard(step.name)
        elif step.operation in CHANGES or step.arguments in (("create",), ("truncate",)):
            self._changed_names.add(step.name)
        if step.operation == "open_file":
            self._modes[key] = step.arguments[0]
        elif step.operation == "close_file":
            del self._modes[key]
        elif step.operation in ("lock_file", "finish_lock_wait"):
            self._locks[key] = False not in step.arguments
        elif step.operation in CHANGES:
            self._unflushed_indexes.append(index)

    def _has_step(self, operations, name, indexes, is_local):
        """Whether one of the steps `indexes` is such an operation, and has not been refused."""
        return any((step := self._steps[index]).operation in operations and step.name == name
                   and step.is_local == is_local and self._results[index] != "EAGAIN"
                   for index in indexes)

    def _has_peer_change_in_outage(self, name):
        return self._has_step(PEER_CHANGES, name, range(self.start, self._end), is_local=False)

    def _may_fail(self, key, node_has_exclusive_lock):
        """Whether the descriptor may give EIO until it is closed."""
        (actor, name), mode = key, self._modes[key]
        if key in self._locks or mode == "read":
            return key in self._locks
        earlier, all_indexes = range(self.start), range(len(self._steps))
        if self._is_crash:
            return (name in self._changed_names or mode == "update" and node_has_exclusive_lock
                    or self._has_step(["lock_file", "start_lock_wait"], name, earlier, True))
        is_unflushed = self._has_step(CHANGES, name, self._unflushed_indexes, is_local=True)
        is_mapped = self._has_step(["map_file"], name, earlier, is_local=True)
        if any(holder == actor and self._locks[holder, _] for holder, _ in self._locks):
            return is_unflushed or is_mapped
        return (is_unflushed and self._has_peer_change_in_outage(name)
                or is_mapped and self._has_step(PEER_CHANGES, name, all_indexes, is_local=False))

    def _is_still_open(self, key, index):
        return not any((step.actor, step.name) == key and step.operation == "close_file"
                       for step in self._steps[self.start:index])

    def _is_former_holder(self, index):
        return any(is_exclusive and key[0] == self._steps[index].actor
                   and self._is_still_open(key, index) for key, is_exclusive in self._locks.items())

    def _must_fail(self, index):
        step = self._steps[index]
        key = step.actor, step.name
        if step.operation == "read_file":
            return key in self._locks and self._is_still_open(key, index)
        return step.operation in ("write_page", "append_record") and self._is_former_holder(index)

    def _list_errors(self, index, failed_keys):
        step = self._steps[index]
        key = step.actor, step.name
        if key in failed_keys and self._is_still_open(key, index):
            return ["EIO"]
        if step.operation in CHANGES and self._is_former_holder(index):
            return ["EIO"]
        if step.operation in LOSS_REPORTS and any(
                self._steps[item].name == step.name and self._results[item] == "EIO"
                for item in range(self.start, index)):
            return ["EIO"]
        is_unlinked = self._has_step(["unlink_file"], step.name, range(self._end), is_local=False)
        return ["ESTALE"] if is_unlinked and step.operation == "read_file" else []

    def _may_be_dropped(self, index):
        """Whether the step is a local change whose next flush has failed."""
        step = self._steps[index]
        if step.operation not in CHANGES or not step.is_local or self._results[index] == "EIO" or (
                index < self.start and index not in self._unflushed_indexes):
            return False
        return next((self._results[item] == "EIO" for item in range(index, len(self._steps))
                     if self._steps[item].operation in CHECKED_FLUSHES
                     and self._steps[item].name == step.name and self._steps[item].is_local), False)

    def _list_variants(self):
        """Yields the indexes of each variant's steps. The index None releases the locks."""
        all_indexes = range(len(self._steps))
        omitted = {index for index in all_indexes[self.start:] if (
            self._results[index] in FAULT_ERRORS and self._steps[index].operation not in RELEASES
            or self._steps[index].operation == "store_page" and self._is_former_holder(index))}
        # A fenced node stores its buffers when it rejoins, unless a peer has changed the file.
        delayable = [index for index in self._unflushed_indexes if not self._is_crash
                     and not self._has_peer_change_in_outage(self._steps[index].name)]
        for dropped in list_subsets(list(filter(self._may_be_dropped, all_indexes))):
            if not self._is_consistent_loss(dropped, omitted):
                continue
            for count in range(len(delayable), -1, -1):
                delayed = delayable[count:]
                order = [*(index for index in all_indexes[:self.start] if index not in delayed),
                         None, *all_indexes[self.start:self._end], *delayed,
                         *all_indexes[self._end:]]
                yield [index for index in order if index not in dropped | omitted]

    def _is_consistent_loss(self, dropped, omitted):
        """No file with a dropped or failed change gets a new name."""
        return not any(
            self._steps[index].operation in CHANGES and step.operation == "rename_file"
            and step.name == self._steps[index].name and result is None
            for index in dropped | omitted for step, result in zip(self._steps, self._results))

    def _matches_variant(self, variant):
        indexes, steps = [], []
        for index in variant:
            new_steps = [self._steps[index]] if index is not None else [
                Step(actor, "unlock_file", name, ()) for actor, name in self._locks]
            steps += new_steps
            indexes += [index] * len(new_steps)
        return all(index is None or self._results[index] in (result, *FAULT_ERRORS)
                   or self._is_unspecified(index)
                   for index, result in zip(indexes, run_on_local_disk(tuple(steps))))

    def _is_unspecified(self, index):
        step = self._steps[index]
        if index < self.start:
            return step.is_local  # It can have read a change that is dropped later.
        # A failed descriptor writes nothing more, so it need not exclude a program.
        return step.operation == "run_program" and any(
            other.operation == "close_file" and other.name == step.name and result == "EIO"
            for other, result in zip(self._steps, self._results))


def describe_execution(execution, faults, error):
    lines = [f"{execution.scenario.name}: {error}"]
    references = run_on_local_disk(execution.scenario.steps)
    for index, step in enumerate(execution.scenario.steps):
        lines += [f"     {fault}, until step {end}" for fault, start, end in zip(
            faults, execution.fault_indexes, execution.outage_ends) if start == index]
        result, reference = execution.results[index], references[index]
        lines.append(f"  {index:2} {step} -> {result!r}"
                     + ("" if result == reference else f"; without a fault {reference!r}"))
    return "\n".join(lines)


def list_violations(executions, faults):
    """Returns a description of each of the completed executions that has a forbidden result."""
    models = {} if set(faults) <= {"restart"} else {
        execution: FaultModel(execution, faults) for execution in executions}
    node_has_exclusive_lock = any(model.has_exclusive_lock for model in models.values())
    violations = []
    for execution in executions:
        model, references = models.get(execution), run_on_local_disk(execution.scenario.steps)
        end = model.start if model else None
        if execution.results[:end] != references[:end]:
            error = "a result differs from that on local disk"
        else:
            error = model and model.find_error(node_has_exclusive_lock)
        if error:
            violations.append(describe_execution(execution, faults, error))
    return violations
