"""Exit reports, and the probation of a node that keeps crashing."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from background_load import PublishLoad
from local_cluster import FULL_TIMEOUT_AGE, is_waiting_for_reply, poll_until, wait_until
from posix_support import cache_name, call_libc, requires_root

REMOUNT_FLAGS = 0x20 | 0x2 | 0x4  # MS_REMOUNT, MS_NOSUID and MS_NODEV.


def count_fences(cluster, cause):
    return sum(cluster.read_log(index).count(cause) for index in range(3))


def test_crashed_node_answers_nothing_from_kernel_caches(cluster):
    (cluster.mounts[0] / "frame").write_bytes(b"old")
    descriptor = os.open(cluster.mounts[2] / "frame", os.O_PATH)
    try:
        assert [os.fstat(descriptor).st_size for _ in range(3)] == [3] * 3
        cluster.kill_nodes(2)
        (cluster.mounts[0] / "frame").write_bytes(b"longer")
        with contextlib.suppress(OSError):
            assert os.fstat(descriptor).st_size == 6, "stale size"
    finally:
        os.close(descriptor)
    assert count_fences(cluster, "its process has exited") == 1


def test_fence_waits_for_lease_without_watchdog(cluster):
    cluster.pause_node(2)  # It would restart the watchdog.
    (watchdog,) = cluster.list_watchdogs(2)
    os.kill(watchdog, signal.SIGKILL)
    cluster.kill_nodes(2)
    wait_until(lambda: count_fences(cluster, "its lease has expired") == 1)
    assert count_fences(cluster, "its process has exited") == 0


def kill_after_eviction(cluster):
    """Returns False if the inode has no valid grant after the node's pause."""
    path, pid = cluster.mounts[2] / "frame", cluster.get_pid(2)
    cluster.list_watchdogs(2)  # Waits for the watchdog's start.
    time.sleep(FULL_TIMEOUT_AGE)
    cache_name(path)
    cluster.pause_node(2)
    wait_until(lambda: "\nState:\tT" in Path(f"/proc/{pid}/status").read_text(), interval=0.001)
    with subprocess.Popen(["test", "-s", path]) as check:
        wait_until(lambda: check.poll() is not None or is_waiting_for_reply(check.pid),
                   interval=0.001)
        if check.returncode is None:
            cluster.resume_node(2)
            return False
    # A remount evicts the unused inodes of this mount only.
    call_libc("mount", None, bytes(cluster.mounts[2]), None, REMOUNT_FLAGS, None)
    cluster.kill_nodes(2)
    return True


@requires_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the watchdog waits for the evicted inode, as if it were being created")
def test_exit_is_reported_after_eviction_of_inode(cluster):
    (cluster.mounts[0] / "frame").write_bytes(b"frame")
    if not any(kill_after_eviction(cluster) for _ in range(20)):
        pytest.skip("no grant has lasted until the pause of the node")
    causes = ("its process has exited", "its lease has expired")
    if not poll_until(lambda: any(count_fences(cluster, cause) for cause in causes), 60):
        pytest.fail("the killed node was not fenced within 60 s")
    assert count_fences(cluster, causes[0]) == 1


def test_node_that_keeps_crashing_gets_no_replica_until_it_is_stable(create_cluster):
    cluster = create_cluster(4, disk_size="512M")
    load = PublishLoad(cluster.mounts[:2])
    with load.run_publishers():
        for _ in range(6):
            cluster.kill_nodes(3)
            cluster.start_node(3)
        status = cluster.get_status()
    assert "NODE_ON_PROBATION" in [warning["code"] for warning in status["warnings"]]
    assert status["nodes"][3]["replica_count"] == 0
    load.verify_files(cluster.mounts[3])
    cluster.wait_for_health()
    assert cluster.get_node(3)["replica_count"] > 0


def test_change_time_of_redundant_chmod_survives_crash(cluster):
    peer_path, _, local_path = (mount / "frame" for mount in cluster.mounts)
    peer_path.touch(0o600)
    local_path.chmod(0o600)
    change_time = local_path.stat().st_ctime_ns
    cluster.kill_nodes(2)
    assert peer_path.stat().st_ctime_ns == change_time
