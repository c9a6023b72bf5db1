"""Lost writes in a cluster that has, or has just had, a node of the last release."""

import errno
import os

import pytest

from local_cluster import LAST_RELEASE, run_wutong, wait_until
from posix_support import get_errno, requires_release
from remote_interpreter import RemoteInterpreter
from test_lost_writes import WrongErrnoError, check_errno, expect_wrong_errno, lose_write

pytestmark = requires_release(LAST_RELEASE)


@pytest.fixture
def cluster(create_cluster, monkeypatch):
    """Three nodes of the last release. No delay of a test ends a mount."""
    with monkeypatch.context() as patch:
        patch.setattr("local_cluster.WUTONG", LAST_RELEASE)
        return create_cluster(settings={"crash_timeout_seconds": 600})


@expect_wrong_errno("release 0.3.0 ignores the buffer mark")
def test_node_of_last_release_does_not_publish_partial_file(cluster):
    cluster.restart_node(2)
    lose_write(cluster, "partial")
    check_errno(errno.EIO, os.rename, cluster.mounts[0] / "partial", cluster.mounts[0] / "frame")


@expect_wrong_errno("release 0.3.0 does not save whether a failed writer's file was rewritten")
def test_file_that_was_rewritten_before_upgrade_has_no_lost_writes(cluster, monkeypatch):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "ab") as writer:
        assert writer.evaluate_expression("file.write(b'new')") == "3"
        with monkeypatch.context() as patch:
            patch.setattr("local_cluster.WUTONG", LAST_RELEASE)
            cluster.kill_nodes(2)
            cluster.start_node(2)
        (peer / "partial").write_bytes(b"rerun")
        cluster.restart_node(2)
        assert writer.evaluate_expression("file.close()") == "EIO"
    assert (peer / "partial").read_bytes() == b"rerun"
    check_errno(0, os.rename, mount / "partial", mount / "frame")


@expect_wrong_errno("release 0.3.0 answers with generation 0, so the kernel fails the open inodes")
def test_new_mount_returns_to_last_release_after_crash(cluster, monkeypatch):
    path = cluster.mounts[2] / "asset"
    path.write_bytes(b"data")
    with monkeypatch.context() as patch:
        patch.setattr("local_cluster.WUTONG", LAST_RELEASE)
        cluster.kill_nodes(0, 1, 2)
        run_wutong("local", "up", cluster.directory)
        cluster.stop_node(2)
    cluster.start_node(2)
    with RemoteInterpreter(path, "rb") as reader:
        cluster.kill_nodes(2)
        monkeypatch.setattr("local_cluster.WUTONG", LAST_RELEASE)
        cluster.start_node(2)
        wait_until(lambda: get_errno(path.read_bytes) == 0)
        if (result := reader.evaluate_expression("file.read()")) == "EIO":
            raise WrongErrnoError("the open reader got EIO, expected its data")
        assert result == "b'data'"
