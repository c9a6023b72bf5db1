"""A figure of `status` and `df` is right, or marked as unknown."""

import json
import os
import shutil

import pytest

from http_client import send_request
from local_cluster import run_wutong, wait_until

STORED_BYTES = 48 << 20


def test_no_false_figure_while_active_controller_is_replaced(create_cluster):
    cluster = create_cluster(6)
    for index in range(48):
        (cluster.mounts[index % 6] / str(index)).write_bytes(os.urandom(STORED_BYTES // 48))
    wait_until(lambda: cluster.get_status(5)["used_bytes"] >= STORED_BYTES)
    capacity_bytes = cluster.get_status(5)["capacity_bytes"]
    victim = cluster.get_active_controller()
    cluster.kill_nodes(victim)

    def check_figures():
        status = cluster.get_status(5)
        if "nodes" not in status:
            return False
        assert status["capacity_bytes"] == capacity_bytes
        assert status["used_bytes"] is None or status["used_bytes"] >= STORED_BYTES
        states = [node["state"] for node in status["nodes"]]
        assert set(states[:victim] + states[victim + 1:]) <= {"up", "unknown"}
        assert status["nodes"][victim]["used_bytes"] is None
        return states.count("up") == 5 and "down" in states and status["used_bytes"] is not None

    wait_until(check_figures, interval=0)
    space = json.loads(run_wutong("df", cluster.mounts[5], "--json").stdout)
    assert space["files"]["used_bytes"] >= STORED_BYTES and space["raw"]["used_bytes"] is None
    for command in (["df"], ["node", "list"]):
        assert "unknown" in run_wutong(*command, cluster.mounts[5]).stdout


def test_substitutes_of_stopped_node_do_not_count_as_resync(create_cluster):
    cluster = create_cluster(4)
    cluster.kill_nodes(3)

    def has_only_idle_substitutes():
        status = cluster.get_status(0)
        return (any(node["incomplete_replica_count"] for node in status["nodes"])
                and not any(item["resync"]["replica_count"] for item in [status, *status["nodes"]]))

    wait_until(has_only_idle_substitutes)
    assert "\nresync " not in run_wutong("status", cluster.mounts[0]).stdout


def test_available_bytes_agree_with_statfs(create_cluster):
    cluster = create_cluster(3, disk_size="160M")
    mount = cluster.mounts[0]

    def is_within_one_percent():
        files = json.loads(run_wutong("df", mount, "--json").stdout)["files"]
        return files["available_bytes"] == pytest.approx(shutil.disk_usage(mount).free, rel=0.01)

    wait_until(is_within_one_percent)


def test_node_list_and_metrics_show_each_release(cluster):
    release = run_wutong("--version").stdout.split()[1]
    rows = run_wutong("node", "list", cluster.mounts[0]).stdout.splitlines()
    assert [row.split()[-1] for row in rows] == ["RELEASE"] + [release] * 3
    assert [node["release"] for node in cluster.get_status()["nodes"]] == [release] * 3
    sample = f'wutong_cluster_node_release{{node="node2",release="{release}"}} 1'
    wait_until(lambda: sample in send_request(cluster.get_web_url(0), "/metrics")[1])
