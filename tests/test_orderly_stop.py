"""`wutong node stop` and `restart` keep every group and the majority while other nodes run."""

import fcntl
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import publish_files, run_wutong, verify_files, wait_until
from posix_support import get_errno
from remote_interpreter import RemoteInterpreter

CONTROLLER_COUNT = 3


def start_storage_nodes(create_cluster, count):
    """Returns a cluster whose storage nodes follow its controllers, and its files."""
    settings = {f"{index}:has_disk": False for index in range(CONTROLLER_COUNT)}
    cluster = create_cluster(CONTROLLER_COUNT + count, disk_size="256M",
                             settings=settings | {"stop_timeout_seconds": 5})
    return cluster, publish_files(cluster.mounts[0], "frame", range(100_000, 100_040))


def try_stop(cluster, index, *options):
    return run_wutong("node", "stop", *options, "--config", cluster.get_config_path(index),
                      check=False)


def is_pid_file_locked(cluster, index):
    with open(cluster.get_node_directory(index) / "pid") as file:
        return get_errno(fcntl.lockf, file, fcntl.LOCK_SH | fcntl.LOCK_NB) != 0


def stop_concurrently(cluster, indexes):
    assert all(is_pid_file_locked(cluster, index) for index in indexes)
    with ThreadPoolExecutor(len(indexes)) as executor:
        results = list(executor.map(lambda index: try_stop(cluster, index), indexes))
    assert [result.returncode for result in results] == [0] * len(indexes), results
    # The command waits for that lock, whose release is the node's last step before its exit.
    assert not any(is_pid_file_locked(cluster, index) for index in indexes)
    wait_until(lambda: not any(map(cluster.is_node_running, indexes)))


def test_second_stop_copies_last_replicas(create_cluster):
    cluster, files = start_storage_nodes(create_cluster, 4)
    first, second = try_stop(cluster, 3), try_stop(cluster, 4)
    assert (first.returncode, second.returncode) == (0, 0), first.stderr + second.stderr
    assert cluster.get_status()["unavailable_groups"] == []
    verify_files(cluster.mounts[1], files)
    cluster.start()
    cluster.wait_for_recovery()
    cluster.check_file_system()


def test_concurrent_stops_leave_every_group_available(create_cluster):
    cluster, files = start_storage_nodes(create_cluster, 5)
    stop_concurrently(cluster, [3, 4, 5])
    assert cluster.get_status()["unavailable_groups"] == []
    verify_files(cluster.mounts[1], files)


def test_stop_without_target_disk_is_refused_unless_forced(create_cluster):
    cluster, files = start_storage_nodes(create_cluster, 2)
    refusal = try_stop(cluster, 3)
    assert refusal.returncode == 1 and "disks in 2 failure domains" in refusal.stderr
    assert try_stop(cluster, 3, "--force").returncode == 0
    refusal = try_stop(cluster, 4)
    assert refusal.returncode == 1 and "--force" in refusal.stderr
    assert "groups; copying them first" in refusal.stderr
    assert cluster.get_node(4)["state"] == "up"

    assert try_stop(cluster, 4, "--force").returncode == 0
    wait_until(lambda: not cluster.is_node_running(4))
    cluster.start()
    verify_files(cluster.mounts[1], files)


def test_whole_cluster_stops_without_force(create_cluster):
    cluster = create_cluster(3, disk_size="256M", settings={"stop_timeout_seconds": 5})
    files = publish_files(cluster.mounts[0], "frame")
    stop_concurrently(cluster, [0, 1, 2])
    cluster.start()
    verify_files(cluster.mounts[1], files)


def test_stop_that_would_end_majority_is_refused(create_cluster):
    cluster, files = start_storage_nodes(create_cluster, 2)
    with ThreadPoolExecutor(2) as executor:
        results = list(executor.map(lambda index: try_stop(cluster, index), [1, 2]))
    [refusal] = [result for result in results if result.returncode != 0]
    assert refusal.returncode == 1 and "needs 2 of its 3 controllers" in refusal.stderr
    assert sum(map(cluster.is_node_running, [1, 2])) == 1
    verify_files(cluster.mounts[3], files)


def test_concurrent_restarts_of_both_replicas_take_turns(create_cluster):
    cluster, files = start_storage_nodes(create_cluster, 2)
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(cluster.restart_node, [3, 4]))
    events = sorted(line for index in range(CONTROLLER_COUNT)
                    for line in cluster.read_log(index).splitlines()
                    if re.search(r'fencing .* node "node[34]"|node "node[34]" joins', line))
    assert ["fencing" in line for line in events[-4:]] == [True, False, True, False], events
    verify_files(cluster.mounts[0], files)


def test_restart_of_last_replica_is_refused(create_cluster):
    cluster, files = start_storage_nodes(create_cluster, 2)
    cluster.stop_node(3)
    refusal = run_wutong("local", "restart", cluster.directory, 4, check=False)
    assert refusal.returncode == 1 and "groups would have no complete replica" in refusal.stderr
    cluster.start_node(3)
    cluster.wait_for_recovery()
    cluster.restart_node(3)
    verify_files(cluster.mounts[4], files)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stop ends the mount")
def test_open_file_outlasts_stop_and_start(cluster):
    (cluster.mounts[0] / "texture").write_bytes(b"texture")
    with RemoteInterpreter(cluster.mounts[2] / "texture", "rb") as reader:
        cluster.stop_node(2)
        cluster.start_node(2)
        assert reader.evaluate_expression("file.read()") == "b'texture'"
