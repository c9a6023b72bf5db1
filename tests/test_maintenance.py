"""The commands that stop, drain or remove several nodes."""

from local_cluster import publish_files, run_wutong, verify_files, wait_until


def run_node_command(cluster, *arguments):
    return run_wutong("node", *arguments, cluster.mounts[0], check=False)


def list_warnings(cluster):
    return {warning["code"] for warning in cluster.get_status()["warnings"]}


def test_nodes_in_maintenance_can_lose_power_together(create_cluster):
    cluster = create_cluster(5, disk_size="256M", settings={"4:failure_domain": "rack1"})
    files = publish_files(cluster.mounts[3], "frame", range(600_000, 600_020))
    assert run_node_command(cluster, "ok-to-stop", "node3").returncode == 0
    for arguments, expected_text in [
            (["ok-to-stop", "node3", "node4"], "no complete replica"),
            (["ok-to-stop", "node1", "node2"], "2 of its 3 controllers"),
            (["ok-to-stop"], "at least one node"),
            (["maintenance", "node1", "node2"], "2 of its 3 controllers"),
            (["maintenance", "node3", "node9"], '"node9"'),
            (["maintenance", "node3", "--domain", "rack9"], '"rack9"')]:
        result = run_node_command(cluster, *arguments)
        assert result.returncode == 1 and expected_text in result.stderr, result
    assert "NODE_IN_MAINTENANCE" not in list_warnings(cluster)

    result = run_node_command(cluster, "maintenance", "node3", "--domain", "rack1")
    assert result.returncode == 0, result
    assert run_node_command(cluster, "ok-to-stop", "node3", "node4").returncode == 0
    assert run_node_command(cluster, "ok-to-stop", "node2").returncode == 1
    cluster.kill_nodes(3, 4)
    verify_files(cluster.mounts[1], files)
    wait_until(lambda: [cluster.get_node(index)["state"] for index in (3, 4)] == ["down"] * 2)
    assert list_warnings(cluster) & {"NODE_DOWN", "NODE_IN_MAINTENANCE"} == {"NODE_IN_MAINTENANCE"}

    cluster.start_node(3)
    assert run_node_command(cluster, "maintenance", "--end", "node4").returncode == 0
    assert list_warnings(cluster) & {"NODE_DOWN", "NODE_IN_MAINTENANCE"} == {"NODE_DOWN"}
    cluster.start()
    verify_files(cluster.mounts[4], files)


def test_drain_and_remove_take_all_names_or_none(create_cluster):
    cluster = create_cluster(5, disk_size="256M")
    files = publish_files(cluster.mounts[3], "frame")
    assert run_node_command(cluster, "drain", "node3", "node9").returncode == 1
    assert run_node_command(cluster, "drain", "node1", "node2", "node3", "node4").returncode == 1
    assert not any(node["is_draining"] for node in cluster.get_status()["nodes"])
    assert run_node_command(cluster, "drain", "--wait", "node3", "node4").returncode == 0

    cluster.stop_node(3)
    for other_name in ("node4", "node9"):
        assert run_node_command(cluster, "remove", "node3", other_name).returncode == 1
    cluster.stop_node(4)
    wait_until(lambda: not cluster.get_status()["pending_recoveries"])
    assert len(cluster.get_status()["nodes"]) == 5
    assert run_node_command(cluster, "remove", "node3", "node4").returncode == 0
    assert len(cluster.get_status()["nodes"]) == 3
    verify_files(cluster.mounts[0], files)
