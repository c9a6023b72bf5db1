"""A figure of `status` and `df` is right, or marked as unknown."""

import json
import os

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
