"""Fixtures that run real clusters on loopback. WUTONG_BINARY overrides build/wutong."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from local_cluster import LocalCluster, run_wutong
from namespace_cluster import NamespaceCluster


def manage_clusters():
    """Yields a function that starts a LocalCluster; then removes the clusters."""
    clusters = []

    def start_cluster(node_count=3, cluster_type=LocalCluster, **options):
        directory = Path(tempfile.mkdtemp(prefix="wutong-test-", dir="/var/tmp"))
        directory.chmod(0o755)
        clusters.append(cluster_type(directory, node_count, **options))
        clusters[-1].start()
        return clusters[-1]

    yield start_cluster
    for cluster in clusters:
        cluster.print_logs()  # pytest shows the output only if the test failed.
        cluster.stop()
        shutil.rmtree(cluster.directory)


@pytest.fixture
def create_cluster():
    """Returns a function that starts a LocalCluster, which is removed after the test."""
    yield from manage_clusters()


@pytest.fixture
def cluster(create_cluster):
    """A new cluster of three nodes with default settings."""
    return create_cluster()


@pytest.fixture
def namespace_cluster(create_cluster):
    """A new cluster of five nodes that can be partitioned."""
    if os.geteuid() != 0:
        pytest.skip("creates network namespaces")
    return create_cluster(5, NamespaceCluster)


@pytest.fixture(scope="module")
def shared_cluster():
    """A cluster of three nodes for all tests of a module that cause no fault."""
    with contextlib.contextmanager(manage_clusters)() as start_cluster:
        cluster = start_cluster()
        yield cluster
        result = run_wutong("fsck", cluster.mounts[0], check=False)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture
def directories(shared_cluster):
    """One new directory, as seen through each mount of `shared_cluster`."""
    path = Path(tempfile.mkdtemp(dir=shared_cluster.mounts[0]))
    path.chmod(0o755)
    return [mount / path.name for mount in shared_cluster.mounts]


@pytest.fixture
def local_directory():
    """A directory on local disk that, unlike `tmp_path`, every user can enter."""
    with tempfile.TemporaryDirectory(prefix="wutong-test-", dir="/var/tmp") as name:
        Path(name).chmod(0o755)
        yield Path(name)
