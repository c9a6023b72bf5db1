"""A takeover on a node that has not joined as a controller."""

import re

from local_cluster import run_wutong


def test_ordinary_node_cannot_take_over_while_controller_runs(create_cluster):
    cluster = create_cluster(4, disk_size="256M")
    cluster.stop_node(3)
    path = cluster.get_config_path(3)
    settings = re.sub(r"(?m)^is_controller = .*\n", "", path.read_text())
    path.write_text("is_controller = true\n" + settings)
    result = run_wutong("node", "take-over", "--other-controllers-are-lost", "--config", path,
                        check=False)
    assert result.returncode == 1 and "is running; take over there" in result.stderr
    assert not (cluster.get_data_directory(3) / "etcd").exists()
