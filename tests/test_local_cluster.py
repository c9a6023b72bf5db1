"""`wutong local`, `status` and `stats`."""

import os
from pathlib import Path

import pytest

from local_cluster import publish_files, read_mount_table, run_wutong, verify_files, wait_until


def list_processes(directory, includes_disk_helpers=True):
    """Returns the processes whose command lines name `directory`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            # A node starts those only while its CPUs are busy.
            is_disk_helper = path.with_name("comm").read_bytes() == b"wutong-disk\n"
            if is_disk_helper and not includes_disk_helpers:
                continue
            if f"{directory}/".encode() in path.read_bytes():
                pids.append(int(path.parent.name))
        except OSError:
            continue
    return pids


def test_up_prints_mounts_and_queries_describe_cluster(cluster):
    assert cluster.start().stdout.splitlines()[-1] == ",".join(map(str, cluster.mounts))
    verify_files(cluster.mounts[1], publish_files(cluster.mounts[0], "frame"))

    status = cluster.get_status(2)
    assert status["health"] == "ok"
    assert sorted((node["name"], node["state"], node["is_controller"])
                  for node in status["nodes"]) == [(f"node{i}", "up", True) for i in range(3)]
    assert cluster.get_metrics(0)["node_incarnations_total"] == 1

    link = cluster.directory / "link"
    link.symlink_to("mnt/1")
    assert run_wutong("status", link / "absent").stdout.split()[:2] == ["health", "ok"]
    assert "node2" in run_wutong("node", "list", ".", cwd=cluster.mounts[0]).stdout


@pytest.mark.parametrize("arguments, expected_message", [
    (["--nodes", 1], "two nodes"),
    ([], "--nodes"),
    (["--nodes", 3, "--disk-size", "2X"], '"2X"'),
    (["--nodes", 3, "--set", "stripe_cuont=4"], 'unknown key "stripe_cuont"'),
    (["--nodes", 3, "--set", "stripe_count=3"], "power of two"),
    (["--nodes", 3, "--set", "3:has_disk=false"], "last node is 2"),
    (["--nodes", 2, "--set", "replica_count=3"], "2 nodes have a disk"),
])
def test_up_refuses_bad_arguments_and_creates_nothing(tmp_path, arguments, expected_message):
    result = run_wutong("local", "up", tmp_path / "cluster", *arguments, check=False)
    assert result.returncode == 1 and expected_message in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_commands_refuse_directory_without_cluster(tmp_path):
    for arguments in (["status", tmp_path], ["local", "down", tmp_path],
                      ["local", "start", tmp_path, 0]):
        result = run_wutong(*arguments, check=False)
        assert result.returncode == 1 and str(tmp_path) in result.stderr


def test_down_works_after_crash_and_pause_and_ends_only_own_processes(create_cluster):
    cluster, other_cluster = create_cluster(), create_cluster(2)
    files = publish_files(cluster.mounts[0], "frame")
    # Each node, its etcd and the launcher.
    assert len(list_processes(cluster.directory, includes_disk_helpers=False)) == 9
    cluster.kill_nodes(0)
    # Its etcd member died too.
    wait_until(lambda: len(list_processes(cluster.directory, includes_disk_helpers=False)) == 6)
    cluster.pause_node(1)
    # As if the dead node's process id had been reused.
    (cluster.directory / "node/0/pid").write_text(f"{other_cluster.get_pid(0)}\n")

    cluster.stop()
    assert list_processes(cluster.directory) == []
    assert f"{cluster.directory}/" not in read_mount_table()
    assert other_cluster.get_status()["health"] == "ok"
    cluster.start()
    verify_files(cluster.mounts[2], files)


def test_status_answers_while_mount_is_stalled(cluster):
    cluster.pause_node(1)
    cluster.wait_for_health("degraded")
    cluster.pause_node(2)
    cluster.wait_for_health("unavailable")


def test_nodes_without_disk_or_mount_at_smallest_budget_over_tls(create_cluster):
    cluster = create_cluster(4, settings={"memory_budget": "64M", "uses_tls": True,
                                          "3:has_disk": False, "1:mount_point": ""})
    assert not os.path.ismount(cluster.mounts[1])
    assert not (cluster.get_data_directory(3) / "disk").exists()
    files = publish_files(cluster.mounts[3], "frame", sizes=[10, 100 << 20])
    verify_files(cluster.mounts[0], files)
