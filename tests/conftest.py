"""Fixtures that run real clusters on loopback. WUTONG_BINARY overrides build/wutong."""

import shutil
import tempfile
from pathlib import Path

import pytest

from local_cluster import LocalCluster


@pytest.fixture
def create_cluster():
    """Returns a function that starts a LocalCluster, which is removed after the test."""
    clusters = []

    def start_cluster(node_count=3, **options):
        directory = Path(tempfile.mkdtemp(prefix="wutong-test-", dir="/var/tmp"))
        directory.chmod(0o755)
        clusters.append(LocalCluster(directory, node_count, **options))
        clusters[-1].start()
        return clusters[-1]

    yield start_cluster
    for cluster in clusters:
        cluster.print_logs()  # pytest shows the output only if the test failed.
        cluster.stop()
        shutil.rmtree(cluster.directory)


@pytest.fixture
def cluster(create_cluster):
    """A new cluster of three nodes with default settings."""
    return create_cluster()
