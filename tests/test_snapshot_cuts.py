"""Snapshots of a changing tree on real mounts, with the campaign's checker."""

import json

from campaign.faults import kill_nodes
from campaign.recorded_load import RecordedLoad
from local_cluster import run_wutong, wait_until
from posix_support import requires_root

pytestmark = requires_root


def wait_for_tree_snapshots(mount, count):
    """Waits until SnapshotClient has begun `count` more snapshots whose tree it reads."""
    def get_latest_number():
        rows = json.loads(run_wutong("snapshot", "list", mount, "--json").stdout)
        return max((int(row["name"].removeprefix("tree")) for row in rows
                    if row["name"].startswith("tree")), default=-1)

    expected_number = get_latest_number() + count
    wait_until(lambda: get_latest_number() >= expected_number, timeout=180, interval=0.2)


def test_each_snapshot_is_a_cut_and_never_changes(cluster):
    load = RecordedLoad(cluster, clients_per_node=0, takes_snapshots=True)
    with load.run_clients():
        wait_for_tree_snapshots(cluster.mounts[0], 2)
        with load.record_fault("kill", [2]):
            kill_nodes(cluster, [2], 0)
        wait_for_tree_snapshots(cluster.mounts[0], 1)
    assert load.check_results(), load.failure_summary
