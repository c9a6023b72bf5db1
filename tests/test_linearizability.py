"""The campaign's contended trees and slow writers; see docs/promises.md."""

import time

from campaign.faults import inject_fault
from campaign.recorded_load import RecordedLoad
from campaign.slow_writer_checker import MAX_DIRTY_SECONDS
from campaign.tree_campaign import run_tree_campaign
from posix_support import requires_root

pytestmark = requires_root


def test_contended_trees_are_linearizable(cluster, tmp_path):
    assert run_tree_campaign(cluster.mounts, tmp_path, seconds=9, clients_per_node=2)
    cluster.check_file_system()


def test_contended_trees_and_open_writers_survive_faults(create_cluster):
    cluster = create_cluster(4)
    load = RecordedLoad(cluster, clients_per_node=1, runs_all_workloads=True)
    with load.run_clients():
        for kind, index in (("kill", 3), ("pause", 2)):
            time.sleep(MAX_DIRTY_SECONDS + 1)
            with load.record_fault(kind, [index]):
                inject_fault(cluster, kind, [index], seconds=5)
    assert load.check_results(), load.failure_summary
