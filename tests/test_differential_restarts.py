"""A restart between any two steps changes no result. A crash or fence gives only listed errors."""

import mmap
import time

import pytest

from differential import scenarios
from differential.actor import generate_frame
from differential.execution import inject_faults, list_executions, run_steps_in_turn
from differential.oracle import list_violations
from posix_support import MIB, requires_root, select_size

pytestmark = requires_root

SETTINGS = {"crash_timeout_seconds": 600}  # No delay of a test ends the mount.
# A lock's release commits every file of its node, and an exclusive lock lets a crash fail more
# descriptors. So the scenarios with locks run apart from the others.
SCENARIO_GROUPS = {"locks": scenarios.LOCK_SCENARIOS,
                   "mappings_and_appends": scenarios.MAPPING_SCENARIOS + scenarios.APPEND_SCENARIOS,
                   "programs": scenarios.PROGRAM_SCENARIOS}
SINGLE_FAULTS = [("restart",), ("crash",), ("fence",)]
FAULT_PAIRS = [("restart", "restart"), ("restart", "crash"), ("restart", "fence"),
               ("crash", "restart"), ("fence", "restart")]
CASES = [pytest.param(group, faults, id=f"{name}-{faults[0]}")
         for name, group in SCENARIO_GROUPS.items() for faults in SINGLE_FAULTS]
FULL_CASES = [pytest.param([scenario], faults, id="-".join((scenario.name, *faults)))
              for group in SCENARIO_GROUPS.values() for scenario in group for faults in FAULT_PAIRS]
# A substitute copies the writes of the last seconds by itself, which would hide a missing rewrite.
RECENT_WRITE_SECONDS = 15


def run_executions(cluster, node_index, group, faults, prepare_final_steps=lambda: None):
    """Returns the executions, each of which has had only permitted results."""
    executions = list_executions(group, len(faults))
    try:
        for execution in executions:
            execution.create_files(cluster.mounts[node_index], cluster.mounts[0])
        inject_faults(cluster, node_index, executions, faults)
        run_steps_in_turn(executions,
                          lambda item: len(item.scenario.steps) - item.scenario.final_step_count)
        prepare_final_steps()
        run_steps_in_turn(executions, lambda item: len(item.scenario.steps))
    finally:
        for execution in executions:
            execution.kill_actors()
    violations = list_violations(executions, faults)
    assert not violations, "\n".join([f"{len(violations)} of {len(executions)}:", *violations])
    return executions


@pytest.mark.parametrize("group, faults", CASES + select_size([], FULL_CASES))
def test_fault_between_steps_gives_permitted_results(create_cluster, group, faults):
    cluster = create_cluster(settings=SETTINGS)
    run_executions(cluster, 2, group, faults)
    cluster.check_file_system()


def count_copies(cluster, node_indexes, contents):
    """Counts the disks that have a sample of each block of `contents`."""
    def has_copy(index):
        with (open(cluster.get_data_directory(index) / "disk", "rb") as file,
              mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as image):
            # One of two samples can span two extents of the disk.
            return all(any(image.find(contents[offset:offset + 64]) >= 0
                           for offset in (start + 1000, start + 2000))
                       for start in range(0, len(contents), MIB))

    return sum(map(has_copy, node_indexes))


@pytest.mark.parametrize("faults", select_size(SINGLE_FAULTS[:1], SINGLE_FAULTS), ids="-".join)
def test_close_after_fault_and_loss_of_replica_leaves_two_copies(create_cluster, faults):
    writer, lost_node, other_node = 3, 4, 5
    cluster = create_cluster(6, disk_size="512M", settings=SETTINGS | {
        f"{index}:has_disk": False for index in range(writer)})

    def kill_storage_node():
        time.sleep(RECENT_WRITE_SECONDS)
        cluster.kill_nodes(lost_node)
        cluster.wait_for_node_state(lost_node, "down")

    executions = run_executions(cluster, writer, scenarios.REDUNDANCY_SCENARIOS, faults,
                                kill_storage_node)
    copy_counts = [count_copies(cluster, (writer, other_node), generate_frame(execution.directory))
                   for execution in executions if execution.results[-2:] == [None, True]]
    assert set(copy_counts) == {2}
