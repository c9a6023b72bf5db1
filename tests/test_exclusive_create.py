"""An open with O_EXCL that waits for its log record, which it does after its FUSE_CREATE."""

import contextlib
import time

import pytest

from local_cluster import is_waiting_for_reply, wait_until
from remote_interpreter import RemoteInterpreter


@pytest.fixture
def cluster(create_cluster):
    """No delay of a test ends the mount."""
    return create_cluster(settings={"crash_timeout_seconds": 600})


@contextlib.contextmanager
def start_creator(cluster):
    """Yields a process on node 2, which has the locks that its next create needs."""
    with RemoteInterpreter(cluster.mounts[2] / "first", "xb") as creator:
        assert creator.evaluate_expression("file.close()") == "None"
        yield creator


def start_stalled_open(creator, path):
    creator.send_expression(f"os.open('{path}', os.O_WRONLY | os.O_CREAT | os.O_EXCL) >= 0")
    wait_until(lambda: is_waiting_for_reply(creator.process.pid))


def test_open_returns_only_after_record(cluster):
    path = cluster.mounts[2] / "lock"
    with start_creator(cluster) as creator:
        with cluster.keep_nodes_paused(0, 1):
            start_stalled_open(creator, path)
            time.sleep(0.2)  # Otherwise it may be waiting for an earlier request.
            wait_until(lambda: is_waiting_for_reply(creator.process.pid))
        assert creator.read_result() == "True"
        assert (cluster.mounts[0] / "lock").exists()


@pytest.mark.parametrize("removes_file", [False, True])
def test_crash_neither_loses_nor_repeats_create(cluster, removes_file):
    peer, _, mount = cluster.mounts
    with start_creator(cluster) as creator:
        with cluster.keep_nodes_paused(0, 1):
            start_stalled_open(creator, mount / "lock")
            time.sleep(0.2)
            cluster.kill_nodes(2)
        is_removed = removes_file and (peer / "lock").exists()
        if is_removed:
            (peer / "lock").unlink()
            time.sleep(4)  # The peer frees an inode 2 s after its last name.
        cluster.start_node(2)
        result = creator.read_result()
        assert result in ("True", "EIO", "ECONNABORTED")
        if is_removed:
            assert not (peer / "lock").exists()
        elif result == "True":
            assert (peer / "lock").exists()
    cluster.check_file_system()
