"""Runs many executions together, so that one fault falls between different steps of each."""

import itertools
import shutil
import subprocess
import tempfile
from pathlib import Path

from local_cluster import WUTONG, wait_until

from .actor import PAGE_SIZE, Actor

# These can release a lock or a lock name, which commits every file of the node.
COMMITS = ("unlock_file", "close_file", "unlink_file", "rename_file")


class Execution:
    """One run of `scenario`. Fault i of its test precedes the step `fault_indexes[i]`.

    With `overlaps_fault`, the peer's steps that directly follow a fault run during it.
    """

    def __init__(self, scenario, fault_indexes=(), overlaps_fault=False):
        self.scenario, self.fault_indexes = scenario, fault_indexes
        self.overlaps_fault = overlaps_fault
        self.results = []
        self.outage_ends = []  # For each fault, the index of the first step after its end.
        self.directory = self._peer_directory = None
        self._actors = {}

    def create_files(self, local_root, peer_root):
        self._peer_directory = Path(tempfile.mkdtemp(dir=peer_root))
        self.directory = local_root / self._peer_directory.name
        (self._peer_directory / "data").write_bytes(b"o" * 2 * PAGE_SIZE)
        (self._peer_directory / "lock").touch()
        if any(step.name == "program" for step in self.scenario.steps):
            shutil.copy("/bin/cat", self._peer_directory / "program")

    def get_actor(self, step):
        if step.actor not in self._actors:
            self._actors[step.actor] = Actor(
                self.directory if step.is_local else self._peer_directory)
        return self._actors[step.actor]

    def get_next_step(self):
        return self.scenario.steps[len(self.results)]

    def kill_actors(self):
        while self._actors:
            self._actors.popitem()[1].kill_process()


def list_executions(scenarios, fault_count):
    """Returns an execution for each way to inject the faults, in their order."""
    return [Execution(scenario, indexes, overlaps_fault) for scenario in scenarios
            for indexes in itertools.combinations_with_replacement(scenario.list_fault_indexes(),
                                                                   fault_count)
            for overlaps_fault in (False, True)
            if not overlaps_fault or any(not scenario.steps[index].is_local for index in indexes)]


def run_next_steps(executions):
    actors = [execution.get_actor(execution.get_next_step()) for execution in executions]
    for actor, execution in zip(actors, executions):
        actor.send_step(execution.get_next_step())
    for actor, execution in zip(actors, executions):
        try:
            execution.results.append(actor.receive_result())
        except (AssertionError, EOFError) as error:
            raise AssertionError(f"{execution.scenario.name} with faults before the steps "
                                 f"{execution.fault_indexes} has no result of "
                                 f"{execution.get_next_step()}") from error


def run_steps_together(executions, get_end_index):
    """Runs each execution up to the step `get_end_index(execution)`. All end in the same round."""
    end_indexes = {execution: get_end_index(execution) for execution in executions}
    while (distance := max(end - len(item.results) for item, end in end_indexes.items())) > 0:
        run_next_steps([item for item, end in end_indexes.items()
                        if end - len(item.results) == distance])


def run_steps_in_turn(executions, get_end_index):
    """No release of a lock in one execution then commits the changes of another."""
    for execution in executions:
        run_steps_together([execution], get_end_index)


def run_steps_before_fault(executions, number):
    """Runs the steps after each execution's last release last, so that they stay uncommitted."""
    def find_end_of_releases(execution):
        steps = execution.scenario.steps[:execution.fault_indexes[number]]
        return max((index + 1 for index, step in enumerate(steps)
                    if step.is_local and step.operation in COMMITS), default=0)

    for execution in executions:
        for step in execution.scenario.steps:
            execution.get_actor(step)  # Hundreds of forks outlast the commit delay of 2 s.
    run_steps_in_turn(executions, find_end_of_releases)
    run_steps_together(executions, lambda execution: execution.fault_indexes[number])


def restart_node(cluster, index, run_peer_steps):
    def has_left():
        try:
            return command.poll() is not None or not cluster.is_node_ready(index)
        except (OSError, ValueError):
            return True

    with subprocess.Popen([WUTONG, "local", "restart", cluster.directory, str(index)]) as command:
        wait_until(has_left, timeout=180, interval=0.005)
        run_peer_steps()
    assert command.returncode == 0


def crash_node(cluster, index, run_peer_steps):
    cluster.kill_nodes(index)
    cluster.wait_for_node_state(index, "down")
    run_peer_steps()
    cluster.start_node(index)


def fence_node(cluster, index, run_peer_steps):
    with cluster.keep_nodes_paused(index):
        cluster.wait_for_node_state(index, "down")
        run_peer_steps()


FAULTS = {"restart": restart_node, "crash": crash_node, "fence": fence_node}


def inject_faults(cluster, node_index, executions, faults):
    """Runs the executions up to their last fault, and returns when the cluster has recovered."""
    def find_outage_end(execution):
        steps, index = execution.scenario.steps, len(execution.results)
        limit = min(execution.fault_indexes[number + 1:], default=len(steps))
        if execution.overlaps_fault and (fault == "restart" or not execution.scenario.needs_lease):
            while index < limit and not steps[index].is_local:
                index += 1
        execution.outage_ends.append(index)
        return index

    for number, fault in enumerate(faults):
        run_steps_before_fault(executions, number)
        FAULTS[fault](cluster, node_index,
                      lambda: run_steps_together(executions, find_outage_end))
        cluster.mounts[node_index].stat()  # Waits until the node has retaken its locks.
        cluster.wait_for_recovery()
