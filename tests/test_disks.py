"""Disks that are added, drained, lost and replaced while their nodes run."""

import json
import os
import shutil
import tomllib

from background_load import PublishLoad
from local_cluster import publish_files, run_wutong, verify_files, wait_until
from posix_support import MIB


def run_on_node(cluster, index, *arguments, check=True):
    return run_wutong(*arguments, "--config", cluster.get_config_path(index), check=check)


def list_disks(cluster, index):
    """Returns the node's disks by file name."""
    disks = json.loads(run_on_node(cluster, 0, "disk", "list", "--json").stdout)
    return {os.path.basename(disk["path"]): disk for disk in disks
            if disk["node"] == f"node{index}"}


def list_warning_codes(cluster):
    return {warning["code"] for warning in cluster.get_status()["warnings"]}


def publish_from_each(cluster, prefix, count=16):
    return {name: contents for index, mount in enumerate(cluster.mounts) for name, contents in
            publish_files(mount, f"{prefix}{index}", [100, *range(MIB, MIB + count)]).items()}


def wait_until_settled(cluster):
    def is_settled():
        status = cluster.get_status()
        return status["health"] == "ok" and status["moving_group_count"] == 0 and not any(
            node["incomplete_replica_count"] for node in status["nodes"])

    wait_until(is_settled)


def test_disks_are_added_drained_and_removed_under_load(create_cluster):
    # With two storage nodes, a replica can move only to another disk of the same node.
    cluster = create_cluster(3, disk_size="512M", settings={"2:has_disk": False})
    files = publish_from_each(cluster, "frame")
    config_path = cluster.get_config_path(1)
    config_path.write_text(f"# A comment.\n{config_path.read_text()}")
    first, second = cluster.get_data_directory(1) / "disk", cluster.directory / "second"
    load = PublishLoad(cluster.mounts)
    with load.run_publishers():
        run_on_node(cluster, 1, "disk", "add", second, "--size", "1G")
        assert "drain it first" in run_on_node(cluster, 1, "disk", "remove", first,
                                               check=False).stderr
        run_on_node(cluster, 1, "disk", "drain", first, "--wait")
        run_on_node(cluster, 1, "disk", "remove", first)
        first.unlink()
        run_on_node(cluster, 2, "disk", "add", cluster.directory / "third")
        wait_until(lambda: list_disks(cluster, 2)["third"]["replica_count"] > 0)
        wait_until_settled(cluster)
    assert [cluster.get_metrics(index)["node_incarnations_total"] for index in range(3)] == [1] * 3
    assert config_path.read_text().startswith("# A comment.\n")
    assert tomllib.loads(config_path.read_text())["disk_path"] == str(second)

    cluster.stop()
    run_wutong("local", "up", cluster.directory)
    assert [list(list_disks(cluster, index)) for index in (1, 2)] == [["second"], ["third"]]
    cluster.check_file_system()
    cluster.erase_nodes(0)
    verify_files(cluster.mounts[1], files)
    load.verify_files(cluster.mounts[2])


def test_failed_disk_is_repaired_and_replaced_while_its_node_runs(create_cluster):
    cluster = create_cluster(4, disk_size="512M", settings={"3:additional_disk_paths": ["second"]})
    files = publish_from_each(cluster, "frame")
    path = cluster.get_node_directory(3) / "second"
    load = PublishLoad(cluster.mounts[2:])
    with load.run_publishers():
        os.truncate(path, 0)
        verify_files(cluster.mounts[3], files)
        wait_until(lambda: "DISK_FAILED" in list_warning_codes(cluster))
        cluster.wait_for_health()  # Long before backfill_delay_seconds.
        assert list_disks(cluster, 3)["disk"]["state"] == "up"
        path.unlink()
        run_on_node(cluster, 3, "disk", "add", path)
        wait_until(lambda: list_disks(cluster, 3)["second"]["replica_count"] > 16)
        wait_until_settled(cluster)
    assert "DISK_FAILED" not in list_warning_codes(cluster)
    assert cluster.get_status()["group_count"] == 5 * 16
    assert cluster.get_metrics(3)["node_incarnations_total"] == 1
    cluster.check_file_system()
    cluster.kill_nodes(3)  # No group has both replicas on its two disks.
    verify_files(cluster.mounts[0], files)
    load.verify_files(cluster.mounts[1])


def test_missing_disk_is_not_created_and_returns_on_another_node(create_cluster):
    cluster = create_cluster(5, disk_size="512M", settings={"4:has_disk": False})
    files = publish_from_each(cluster, "frame")
    cluster.stop_node(3)
    path, moved_path = cluster.get_data_directory(3) / "disk", cluster.directory / "moved"
    path.rename(moved_path)
    cluster.start_node(3)
    verify_files(cluster.mounts[3], files)
    wait_until_settled(cluster)
    assert not path.exists() and "No such file" in list_disks(cluster, 3)["disk"]["failure"]

    run_on_node(cluster, 4, "disk", "add", moved_path)
    wait_until_settled(cluster)
    disk = list_disks(cluster, 4)["moved"]
    assert disk["replica_count"] > 16
    assert cluster.get_metrics(4).get("resync_copied_bytes_total", 0) < disk["used_bytes"] / 4
    run_on_node(cluster, 3, "disk", "remove", path)
    assert tomllib.loads(cluster.get_config_path(3).read_text())["has_disk"] is False
    cluster.check_file_system()


def test_wrong_disks_are_refused_and_left_unchanged(create_cluster):
    cluster = create_cluster(2, disk_size="64M")
    expected_config = cluster.get_config_path(1).read_text()
    foreign, copy = cluster.directory / "foreign", cluster.directory / "copy"
    foreign.write_bytes(contents := os.urandom(64 * MIB))
    (cluster.directory / "tiny").write_bytes(bytes(4 * MIB))
    with cluster.keep_nodes_paused(1):
        shutil.copy(cluster.get_data_directory(1) / "disk", copy)
    for arguments, expected_message in [
            (["add", foreign], "not a Wutong store"),
            (["add", copy], "is a copy of"),
            (["add", "/dev/wutong-absent"], "not an existing block device"),
            (["add", cluster.directory / "absent/disk"], "No such file"),
            (["add", cluster.directory / "small", "--size", "1M"], "at least 64M"),
            (["add", cluster.directory / "tiny"], "at least 64M"),
            (["add", cluster.mounts[1] / "disk", "--size", "64M"], "on a Wutong mount"),
            (["drain", foreign], "has no disk"),
            (["remove", foreign], "has no disk"),
            (["drain", cluster.get_data_directory(1) / "disk"], "room")]:
        result = run_on_node(cluster, 1, "disk", *arguments, check=False)
        assert result.returncode == 1 and expected_message in result.stderr
    assert foreign.read_bytes() == contents
    assert cluster.get_config_path(1).read_text() == expected_config
    assert list(list_disks(cluster, 1)) == ["disk"]


def test_status_says_how_much_space_a_repair_lacks(create_cluster):
    cluster = create_cluster(4, disk_size="192M", settings={"backfill_delay_seconds": 1})
    capacity = cluster.get_status()["capacity_bytes"]
    files = {}
    while sum(map(len, files.values())) < 0.8 * capacity:
        files |= publish_from_each(cluster, f"frame{len(files)}-", count=1)
    wait_until(lambda: cluster.get_status()["used_bytes"] >= 0.8 * capacity)
    for arguments in (["node", "drain", "node3"], ["set-replica-count", 3]):
        assert "room" in run_on_node(cluster, 0, *arguments, check=False).stderr

    cluster.kill_nodes(3)
    wait_until(lambda: "SPACE_MISSING" in list_warning_codes(cluster))
    # Two copies of 80% of the capacity, on disks that hold 150% of it.
    assert 0.1 * capacity <= cluster.get_status()["missing_bytes"] < 0.3 * capacity
    for index in (0, 1):
        run_on_node(cluster, index, "disk", "add", cluster.directory / f"added{index}")
    cluster.wait_for_health()
    assert cluster.get_status()["missing_bytes"] == 0
    cluster.kill_nodes(2)
    verify_files(cluster.mounts[0], files)


def test_replica_count_changes_under_load(create_cluster):
    cluster = create_cluster(5, disk_size="512M")
    files = publish_from_each(cluster, "frame")
    load = PublishLoad(cluster.mounts[:2])
    with load.run_publishers():
        for count in (3, 2, 3):
            run_on_node(cluster, 0, "set-replica-count", count)
            wait_until_settled(cluster)
            status = cluster.get_status()
            assert status["replica_count"] == count
            assert sum(node["replica_count"] - node["incomplete_replica_count"]
                       for node in status["nodes"]) == count * status["group_count"]
    cluster.erase_nodes(3, 4)
    verify_files(cluster.mounts[2], files)
    load.verify_files(cluster.mounts[2])
