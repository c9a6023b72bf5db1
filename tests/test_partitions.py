"""Partitions and lost disks, on nodes that were set up as separate machines."""

import re
import subprocess
import sys
import time

import pytest

from campaign.faults import inject_fault, list_other_nodes
from campaign.recorded_load import RecordedLoad
from local_cluster import FULL_TIMEOUT_AGE, publish_files, run_wutong, verify_files, wait_until

# Evaluates argv[2] in a loop, which keeps the kernel's caches warm. After a line of input, prints
# the value of an evaluation that started later.
PROBE_SOURCE = """
import errno, os, select, sys
os.chdir(sys.argv[1])
descriptor = os.open("rewritten", os.O_RDONLY)
for _ in range(10):
    eval(sys.argv[2])
print(flush=True)
while not select.select([sys.stdin], [], [], 0.01)[0]:
    try:
        if sys.argv[3] == "True":
            eval(sys.argv[2])
    except OSError as error:
        # A fenced node loses a file that was open when a peer replaced it. A failed open, whose
        # error has a file name, is not excused.
        if error.errno != errno.ESTALE or error.filename or "replaced" not in sys.argv[2]:
            raise
print(eval(sys.argv[2]), end="")
"""
EXPECTED_VALUES = {
    "os.path.exists('created')": "True",
    "os.path.exists('unlinked')": "False",
    "os.path.exists('moved/frame')": "False",
    "os.stat('rewritten').st_size": "12",
    "open('rewritten').read()": "new contents",
    "open('replaced').read()": "new contents",
    "os.pread(descriptor, 99, 0).decode()": "new contents",
    "'created' in os.listdir()": "True",
}


def start_probe(directory, expression, keeps_evaluating):
    probe = subprocess.Popen(
        [sys.executable, "-c", PROBE_SOURCE, directory, expression, str(keeps_evaluating)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert probe.stdout.readline() == b"\n"
    return probe


def list_members(cluster, index):
    return {node_index for node_index, node in cluster.get_node_statuses(index).items()
            if node["state"] != "down"}


@pytest.mark.parametrize("role", ["active_controller", "other"])
def test_node_cut_off_from_majority_serves_nothing_stale(namespace_cluster, role):
    cluster = namespace_cluster
    index = cluster.get_active_controller() if role == "active_controller" else 4
    others = list_other_nodes(cluster, [index])
    # The isolated node creates the files, so its own disk has a replica of each.
    directory, peer = cluster.mounts[index] / "shot", cluster.mounts[others[0]] / "shot"
    (directory / "moved").mkdir(parents=True)
    for name in ("unlinked", "rewritten", "replaced", "moved/frame"):
        (directory / name).write_text("old")
    time.sleep(FULL_TIMEOUT_AGE)
    # Some refresh the caches until they stall; the others only read what those have cached.
    probes = [(expression, start_probe(directory, expression, keeps_evaluating))
              for expression in EXPECTED_VALUES for keeps_evaluating in (True, False)]
    try:
        cluster.partition_nodes([index], others)
        for name in ("created", "rewritten", "temporary"):
            (peer / name).write_text("new contents")
        (peer / "temporary").rename(peer / "replaced")
        (peer / "unlinked").unlink()
        (peer / "moved").rename(peer / "elsewhere")
        for _, probe in probes:
            probe.stdin.write(b"\n")
        time.sleep(1.5)
        assert [expression for expression, probe in probes if probe.poll() is not None] == []
        cluster.heal_network()
        for expression, probe in probes:
            assert probe.communicate(timeout=120)[0].decode() == EXPECTED_VALUES[expression], \
                expression
    finally:
        for _, probe in probes:
            probe.kill()


def test_read_that_stalls_across_fence_sees_new_size(namespace_cluster):
    """The only reader, so that no other process refreshes the size in the kernel."""
    cluster = namespace_cluster
    (cluster.mounts[4] / "rewritten").write_text("old")
    time.sleep(FULL_TIMEOUT_AGE)
    probe = start_probe(cluster.mounts[4], "os.pread(descriptor, 99, 0).decode()", False)
    try:
        cluster.partition_nodes([4], range(4))
        (cluster.mounts[0] / "rewritten").write_text("new contents")
        probe.stdin.write(b"\n")
        time.sleep(1.5)
        cluster.heal_network()
        assert probe.communicate(timeout=120)[0] == b"new contents"
    finally:
        probe.kill()


def test_read_stalls_while_both_replicas_are_unreachable(namespace_cluster):
    cluster = namespace_cluster
    (cluster.mounts[4] / "shot").mkdir()
    (cluster.mounts[4] / "shot/frame").write_text("frame")
    description = run_wutong("info", cluster.mounts[4] / "shot/frame").stdout
    replicas = list(map(int, re.search(r"on node(\d), node(\d)", description).groups()))
    others = list_other_nodes(cluster, replicas)
    cluster.partition_nodes(replicas, others)
    with subprocess.Popen(["cat", cluster.mounts[others[0]] / "shot/frame"],
                          stdout=subprocess.PIPE) as reader:
        try:
            wait_until(lambda: cluster.get_status(others[0]).get("unavailable_groups"))
            time.sleep(2)
            assert reader.poll() is None
            cluster.heal_network()
            assert reader.communicate(timeout=120)[0] == b"frame"
        finally:
            reader.kill()


@pytest.mark.parametrize("direction", ["incoming", "outgoing", "outgoing_except_to_controller"])
def test_one_way_partition_evicts_only_faulty_node(namespace_cluster, direction):
    cluster, others = namespace_cluster, [0, 1, 2, 3]
    destinations = set(others)
    if direction == "outgoing_except_to_controller":
        destinations.remove(cluster.get_active_controller())
    load = RecordedLoad(cluster, clients_per_node=1)
    with load.run_clients(), load.record_fault(direction, [4]):
        if direction == "outgoing_except_to_controller":
            cluster.drop_new_connections(4)
        cluster.drop_packets(*((others, [4]) if direction == "incoming" else ([4], destinations)))
        wait_until(lambda: list_members(cluster, 0) == set(others))
        verify_files(cluster.mounts[1], publish_files(cluster.mounts[2], "during"))
        cluster.heal_network()
    assert [cluster.get_metrics(index)["node_incarnations_total"] for index in others] == [1] * 4
    assert load.check_results(), load.failure_summary


def test_node_that_drops_large_packets_is_evicted(namespace_cluster):
    cluster, others = namespace_cluster, [0, 1, 2, 3]
    load = RecordedLoad(cluster, clients_per_node=1)
    with load.run_clients(), load.record_fault("wrong_mtu", [4]):
        cluster.drop_packets([4], others, min_size=1400)
        wait_until(lambda: list_members(cluster, 0) == set(others))
        verify_files(cluster.mounts[1], publish_files(cluster.mounts[3], "during"))
        assert list_members(cluster, 0) == set(others)
        cluster.heal_network()
    assert [cluster.get_metrics(index)["node_incarnations_total"] for index in others] == [1] * 4
    assert load.check_results(), load.failure_summary


@pytest.mark.parametrize("fault", ["large_packets_of_one_link", "outgoing_except_to_controller"])
def test_broken_links_are_relayed_until_they_work(namespace_cluster, fault):
    cluster = namespace_cluster

    def get_metric_values(name):
        return [cluster.get_metrics(index).get(name, 0) for index in range(5)]

    load = RecordedLoad(cluster, clients_per_node=1)
    with load.run_clients():  # No fault is recorded, so no call may fail.
        if fault == "large_packets_of_one_link":
            cluster.drop_packets([3], [4], min_size=1400)
        else:
            cluster.drop_packets([4], {0, 1, 2, 3} - {cluster.get_active_controller()})
        for writer, reader in [(3, 4), (4, 3)]:
            files = publish_files(cluster.mounts[writer], f"from{writer}")
            verify_files(cluster.mounts[reader], files)
        wait_until(lambda: any(get_metric_values("rpc_tunnel_bytes_total")))
        cluster.heal_network()
        wait_until(lambda: not any(get_metric_values("rpc_tunnels")))
    assert get_metric_values("node_incarnations_total") == [1] * 5
    assert load.check_results(), load.failure_summary


def test_check_is_relayed_around_broken_link(namespace_cluster):
    cluster = namespace_cluster
    publish_files(cluster.mounts[4], "frame")
    cluster.partition_nodes([3], [4])
    cluster.check_file_system(3)


def test_controller_that_connects_two_others_may_not_stop(namespace_cluster):
    cluster = namespace_cluster

    def check_stop(index):
        return run_wutong("node", "ok-to-stop", f"node{index}", cluster.mounts[4], check=False)

    # One of the three links is between the two followers of etcd.
    for index in range(3):
        wait_until(lambda: check_stop(index).returncode == 0)
        first, second = sorted({0, 1, 2} - {index})
        cluster.partition_nodes([first], [second])
        wait_until(lambda: "2 of its 3 controllers" in check_stop(index).stderr)
        cluster.heal_network()
        cluster.wait_for_health()


def test_first_controller_rejoins_after_losing_its_data_directory(namespace_cluster):
    cluster = namespace_cluster
    files = publish_files(cluster.mounts[0], "frame")
    inject_fault(cluster, "erase_disk", [0], seconds=0)
    cluster.kill_nodes(1)  # Now the quorum depends on node 0.
    verify_files(cluster.mounts[0], files | publish_files(cluster.mounts[2], "later"))
