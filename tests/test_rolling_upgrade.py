"""A cluster that runs two releases at once. tests/next_release.cc imitates the next one."""

import subprocess

import pytest

import local_cluster
from campaign.recorded_load import RecordedLoad
from local_cluster import (LAST_RELEASE, NEXT_RELEASE, WUTONG, publish_files, verify_files,
                           wait_until)
from posix_support import requires_release

RELEASE_0_2_1 = WUTONG.parent / "wutong-0.2.1"
FEATURE_LEVEL = 4
UPGRADE_STEP = "first upgrade every node to release 0.3.0, or stop all nodes"


def launch_node(cluster, index, program):
    subprocess.run([program, "node", "start", "--config", cluster.get_config_path(index)],
                   timeout=180)


def start_node(cluster, index, program):
    subprocess.run([program, "local", "start", cluster.directory, str(index)], check=True,
                   timeout=180)


def check_refusal(cluster, index, message):
    wait_until(lambda: not cluster.is_node_running(index))
    assert message in cluster.read_log(index)


@pytest.mark.parametrize("old_program, new_program, initial_level, new_level", [
    pytest.param(LAST_RELEASE, WUTONG, FEATURE_LEVEL - 1, FEATURE_LEVEL, id="from_last_release",
                 marks=requires_release(LAST_RELEASE)),
    pytest.param(WUTONG, NEXT_RELEASE, FEATURE_LEVEL, FEATURE_LEVEL + 1, id="to_next_release")])
def test_cluster_is_upgraded_node_by_node_under_load(create_cluster, monkeypatch, old_program,
                                                     new_program, initial_level, new_level):
    monkeypatch.setattr(local_cluster, "WUTONG", old_program)
    cluster = create_cluster(4, disk_size="1G")
    assert cluster.get_status()["feature_level"] == initial_level
    load = RecordedLoad(cluster)
    files = {}

    def replace_program(index, program, fault_kind="restart"):
        with load.record_fault(fault_kind, [index]):
            if fault_kind == "kill":
                cluster.kill_nodes(index)
            else:
                cluster.stop_node(index)
            start_node(cluster, index, program)
        for mount in cluster.mounts:
            files.update(publish_files(mount, f"frame-{len(files)}", (0, 5000, 300_000)))
        for mount in cluster.mounts:
            verify_files(mount, files)

    with load.run_clients():
        replace_program(3, new_program)
        # A rollback: the old release replays the new one's log, and opens its disk.
        replace_program(3, old_program, "kill")
        for index in range(3):
            replace_program(index, new_program)
        assert cluster.get_status()["feature_level"] == initial_level
        assert "UPGRADE_INCOMPLETE" in str(cluster.get_status()["warnings"])
        assert cluster.get_status()["health"] != "ok"
        replace_program(3, new_program, "kill")
    assert load.check_results(), load.failure_summary
    assert cluster.get_status()["feature_level"] == new_level
    assert "UPGRADE_INCOMPLETE" not in str(cluster.get_status()["warnings"])

    cluster.stop_node(3)
    launch_node(cluster, 3, old_program)
    check_refusal(cluster, 3, f"the cluster has feature level {new_level}")


@requires_release(LAST_RELEASE)
def test_absent_workstation_does_not_keep_feature_level(create_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "WUTONG", LAST_RELEASE)
    cluster = create_cluster(4, settings={"3:has_disk": False, "backfill_delay_seconds": 5})
    assert cluster.get_status()["feature_level"] == FEATURE_LEVEL - 1
    files = publish_files(cluster.mounts[3], "frame", (0, 5000, 300_000))
    cluster.stop_node(3)
    for index in range(3):
        cluster.stop_node(index)
        start_node(cluster, index, WUTONG)
    wait_until(lambda: cluster.get_status()["feature_level"] == FEATURE_LEVEL)
    monkeypatch.setattr(local_cluster, "WUTONG", WUTONG)
    cluster.start_node(3)
    verify_files(cluster.mounts[3], files)


@requires_release(RELEASE_0_2_1)
def test_node_is_refused_at_feature_level_2_and_can_return(create_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "WUTONG", RELEASE_0_2_1)
    cluster = create_cluster(3, disk_size="256M")
    farm = cluster.mounts[0]
    for arguments in [("snapshot", "create", farm, "first"), ("snapshot", "df", farm),
                      ("quota", "set", farm, "--size=1G"), ("du", farm),
                      ("snapshot", "mkdir-excluded", farm / "cache")]:
        result = subprocess.run([WUTONG, *arguments], capture_output=True, text=True, timeout=60)
        assert result.returncode == 1 and "the node runs an earlier release" in result.stderr
    assert list(farm.iterdir()) == []
    files = publish_files(farm, "frame", (0, 5000, 300_000))

    cluster.stop_node(2)
    launch_node(cluster, 2, WUTONG)
    check_refusal(cluster, 2, UPGRADE_STEP)
    start_node(cluster, 2, RELEASE_0_2_1)
    verify_files(cluster.mounts[2], files)

    # A node of 0.3.0 keeps running if its successor lacks the level.
    cluster.stop_node(2)
    start_node(cluster, 2, LAST_RELEASE)
    result = subprocess.run([WUTONG, "local", "restart", cluster.directory, "2"],
                            capture_output=True, text=True, timeout=180)
    assert result.returncode == 1 and UPGRADE_STEP in result.stderr, result.stderr
    verify_files(cluster.mounts[2], files)
    assert cluster.get_status()["feature_level"] == 2


@requires_release(RELEASE_0_2_1)
def test_upgraded_controllers_fence_and_refuse_node_of_0_2_1(create_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "WUTONG", RELEASE_0_2_1)
    cluster = create_cluster(4, disk_size="256M", settings={"3:has_disk": False})
    files = publish_files(cluster.mounts[3], "frame", (0, 5000, 300_000))
    cluster.kill_nodes(0, 1, 2)
    monkeypatch.setattr(local_cluster, "WUTONG", WUTONG)
    cluster.launch_nodes(0, 1, 2)
    check_refusal(cluster, 3, "install the release that the")
    wait_until(lambda: cluster.is_node_ready(0))
    assert cluster.get_status()["feature_level"] == 3
    assert "UPGRADE_INCOMPLETE" in str(cluster.get_status()["warnings"])

    cluster.start()
    assert cluster.get_status()["feature_level"] == FEATURE_LEVEL
    for mount in cluster.mounts:
        verify_files(mount, files)
    cluster.check_file_system()
