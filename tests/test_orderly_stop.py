"""`wutong node stop` takes no last replica offline while other nodes keep running."""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import publish_files, run_wutong, verify_files, wait_until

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


def stop_concurrently(cluster, indexes):
    with ThreadPoolExecutor(len(indexes)) as executor:
        results = list(executor.map(lambda index: try_stop(cluster, index), indexes))
    assert [result.returncode for result in results] == [0] * len(indexes), results
    assert not any(map(cluster.is_node_running, indexes))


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
    assert try_stop(cluster, 3).returncode == 0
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
