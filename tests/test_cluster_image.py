"""Every version must open the stored cluster of every released format."""

import json
import os
import subprocess

import pytest

from cluster_image import IMAGE_DIRECTORY, MANIFEST_NAME, describe_tree
from local_cluster import WUTONG, LocalCluster, publish_files, run_wutong, verify_files


def start_cluster(directory):
    """The image has fixed addresses. With its own network, a run cannot collide with another."""
    prefix = ["unshare", "--net", "sh", "-ec", 'ip link set lo up; exec "$@"', "-"]
    subprocess.run([*(prefix if os.geteuid() == 0 else []), WUTONG, "local", "up", directory],
                   check=True, timeout=180)


def test_first_format_has_image():
    assert (IMAGE_DIRECTORY / "format-1.tar.xz").stat().st_size < 1 << 20


@pytest.mark.parametrize("name", sorted(path.name for path in IMAGE_DIRECTORY.glob("*.tar.xz")))
def test_image_opens_and_has_expected_files(local_directory, name):
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", IMAGE_DIRECTORY / name,
                    "--directory", local_directory], check=True)
    expected_tree = json.loads((local_directory / MANIFEST_NAME).read_text())
    cluster = LocalCluster(local_directory, 3)
    try:
        start_cluster(local_directory)
        assert sum(cluster.get_metrics(index).get("wal_replayed_records_total", 0)
                   for index in range(3)) > 0
        # Otherwise an unreadable etcd or map could go unnoticed, because each replaces the other.
        for path in local_directory.glob("node/*/log"):
            assert "restoring a node's map" not in path.read_text()
            assert "ignoring the persisted map" not in path.read_text()
        for mount in cluster.mounts:
            assert describe_tree(mount) == expected_tree
        files = publish_files(cluster.mounts[0] / "recent", "new")
        verify_files(cluster.mounts[1] / "recent", files)
        run_wutong("fsck", cluster.mounts[2])
    finally:
        cluster.print_logs()
        cluster.stop()
