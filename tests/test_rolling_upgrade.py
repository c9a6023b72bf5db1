"""A cluster that runs two releases at once. tests/next_release.cc imitates the next one."""

import subprocess

import pytest

import local_cluster
from campaign.recorded_load import RecordedLoad
from local_cluster import (LAST_RELEASE, NEXT_RELEASE, WUTONG, publish_files, run_wutong,
                           verify_files, wait_until)
from posix_support import requires_release

RELEASE_0_2_1 = WUTONG.parent / "wutong-0.2.1"
FEATURE_LEVEL = 4


@pytest.mark.parametrize("old_program, new_program, initial_level, new_level", [
    pytest.param(RELEASE_0_2_1, WUTONG, 2, FEATURE_LEVEL, id="from_0_2_1",
                 marks=requires_release(RELEASE_0_2_1)),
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
            subprocess.run([program, "local", "start", cluster.directory, str(index)], check=True,
                           timeout=180)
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

    def check_refusal(message):
        run_wutong("local", "start", cluster.directory, 3, check=False)
        wait_until(lambda: not cluster.is_node_running(3))
        assert message in cluster.read_log(3)

    cluster.stop_node(3)
    if old_program == RELEASE_0_2_1:
        # It opens its disk before it joins.
        check_refusal("the disk has format version 4")
        config_path = cluster.get_config_path(3)
        config_path.write_text("has_disk = false\n" + config_path.read_text())
    check_refusal(f"the cluster has feature level {new_level}")


@requires_release(RELEASE_0_2_1)
def test_absent_workstation_does_not_keep_feature_level(create_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "WUTONG", RELEASE_0_2_1)
    cluster = create_cluster(4, settings={"3:has_disk": False, "backfill_delay_seconds": 5})
    assert cluster.get_status()["feature_level"] == 2
    files = publish_files(cluster.mounts[3], "frame", (0, 5000, 300_000))
    cluster.stop_node(3)
    for index in range(3):
        cluster.stop_node(index)
        subprocess.run([WUTONG, "local", "start", cluster.directory, str(index)], check=True,
                       timeout=180)
    wait_until(lambda: cluster.get_status()["feature_level"] == FEATURE_LEVEL)
    monkeypatch.setattr(local_cluster, "WUTONG", WUTONG)
    cluster.start_node(3)
    verify_files(cluster.mounts[3], files)


@requires_release(RELEASE_0_2_1)
def test_new_commands_fail_until_every_node_is_upgraded(create_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "WUTONG", RELEASE_0_2_1)
    cluster = create_cluster(3, disk_size="256M")
    monkeypatch.setattr(local_cluster, "WUTONG", WUTONG)
    farm = cluster.mounts[0]

    def check_refusals(cause):
        for arguments in [("snapshot", "create", farm, "first"), ("snapshot", "df", farm),
                          ("quota", "set", farm, "--size=1G"), ("du", farm),
                          ("snapshot", "mkdir-excluded", farm / "cache")]:
            result = run_wutong(*arguments, check=False, timeout=60)
            assert result.returncode == 1 and cause in result.stderr, result.stderr
        assert list(farm.iterdir()) == []

    check_refusals("the node runs an earlier release")
    cluster.stop_node(0)
    cluster.start_node(0)
    check_refusals("upgrade every node")
