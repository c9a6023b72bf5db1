"""What programs see when a node crashes, freezes, is cut off or stalls under them."""

import os
import subprocess

import pytest

from local_cluster import publish_files, run_wutong, verify_files, wait_until
from namespace_cluster import NamespaceCluster
from posix_support import MIB, run_command
from remote_interpreter import RemoteInterpreter


def test_02_renamed_file_survives_crash_without_fsync(cluster):
    writer, reader, _ = cluster.mounts
    files = {}
    for name, contents in publish_files(writer, "temporary").items():
        (writer / name).rename(writer / f"{name}.exr")
        files[f"{name}.exr"] = contents
    cluster.kill_nodes(0)
    verify_files(reader, files)
    assert sorted(os.listdir(reader)) == sorted(files)


def test_03_interrupted_frame_has_only_its_own_bytes_or_zeros(cluster):
    writer, reader, _ = cluster.mounts
    (writer / "old").write_bytes(b"o" * (32 * MIB))
    (writer / "old").write_bytes(b"")
    (writer / "frame").touch()
    with RemoteInterpreter(writer / "frame") as renderer:
        renderer.evaluate_expression(
            "sum(os.pwrite(file.fileno(), b'n' * 100_003, i * 150_000) for i in range(200))")
        cluster.kill_nodes(0)
    contents = (reader / "frame").read_bytes()
    expected = (b"n" * 100_003).ljust(150_000, b"\0") * 200
    assert len(contents) > 0  # Buffers are bounded, so a part has been committed.
    assert contents == expected[:len(contents)]
    cluster.start_node(0)
    cluster.wait_for_health()
    run_wutong("fsck", reader)


def test_13_frozen_lock_holder_gets_error_and_overwrites_nothing(cluster):
    (cluster.mounts[2] / "file").write_bytes(b"...")
    with (RemoteInterpreter(cluster.mounts[0] / "file") as late_writer,
          RemoteInterpreter(cluster.mounts[1] / "file") as successor):
        assert late_writer.evaluate_expression("fcntl.lockf(file, fcntl.LOCK_EX)") == "None"
        assert late_writer.evaluate_expression("file.write(b'aaa')") == "3"
        with cluster.keep_nodes_paused(0):
            assert successor.evaluate_expression("fcntl.lockf(file, fcntl.LOCK_EX)") == "None"
            assert successor.evaluate_expression("file.write(b'bbb'), file.close()") == "(3, None)"
        for expression in ("file.write(b'a')", "os.pread(file.fileno(), 3, 0)", "file.close()"):
            assert late_writer.evaluate_expression(expression) == "EIO"
    assert [(mount / "file").read_bytes() for mount in cluster.mounts] == [b"bbb"] * 3


def test_14_mount_works_again_after_lease_expiry(namespace_cluster):
    cluster = namespace_cluster
    files = publish_files(cluster.mounts[0], "before")
    cluster.partition_nodes([0], range(1, cluster.node_count))
    cluster.wait_for_node_state(0, "down", observer_index=1)
    files |= publish_files(cluster.mounts[1], "before")
    cluster.heal_network()
    verify_files(cluster.mounts[0], files)
    verify_files(cluster.mounts[1], publish_files(cluster.mounts[0], "after"))
    run_command("fusermount3", "-u", cluster.mounts[0], timeout=60)


def test_15_stalled_writer_can_be_killed_and_mount_removed(cluster):
    path = cluster.mounts[0] / "cache"
    writer = subprocess.Popen(["dd", "if=/dev/zero", f"of={path}", "bs=1M", "count=1500"])
    wait_until(lambda: path.exists() and path.stat().st_size > 0)
    with cluster.keep_nodes_paused(1, 2):
        wait_until(lambda: cluster.get_status()["health"] != "ok")
        assert writer.poll() is None
        writer.kill()
        writer.wait(20)
        unmount_command = ["umount", "-f", "-c"] if os.geteuid() == 0 else ["fusermount3", "-uz"]
        run_command(*unmount_command, cluster.mounts[0], timeout=20)


@pytest.mark.skipif(os.geteuid() != 0, reason="creates network namespaces")
def test_21_repair_survives_restart_of_source_and_target(create_cluster):
    cluster = create_cluster(3, NamespaceCluster)
    files = publish_files(cluster.mounts[0], "asset", range(4 * MIB, 4 * MIB + 48))

    def get_used_bytes(index):
        return cluster.get_node(index)["used_bytes"] or 0

    # All files can be in one group.
    wait_until(lambda: max(map(get_used_bytes, (1, 2))) >= 96 * MIB)
    observer, target = sorted((1, 2), key=get_used_bytes)
    cluster.erase_nodes(target)
    with cluster.limit_receive_rates(MIB):  # The repair would take over 45 s.
        cluster.start_node(target)
        for index in (0, target):
            wait_until(lambda: cluster.get_status(observer).get("resync", {}).get("copied_bytes"))
            assert cluster.get_status(observer)["degraded_group_count"] > 0
            cluster.kill_nodes(index)
            cluster.start_node(index)
    cluster.wait_for_health(index=observer, timeout=180)
    assert cluster.get_status()["degraded_group_count"] == 0
    cluster.check_file_system(observer)
    cluster.kill_nodes(0)  # The writer, which has the first copy of everything.
    verify_files(cluster.mounts[target], files)


def test_25_lock_of_dead_node_is_released(cluster):
    (cluster.mounts[0] / "lock").touch()  # The holder is also the lock's master.
    with (RemoteInterpreter(cluster.mounts[0] / "lock", "rb") as holder,
          RemoteInterpreter(cluster.mounts[1] / "lock") as waiter):
        assert holder.evaluate_expression("fcntl.flock(file, fcntl.LOCK_SH)") == "None"
        waiter.send_expression("fcntl.flock(file, fcntl.LOCK_EX)")
        assert waiter.read_result(timeout=0.3) is None
        cluster.kill_nodes(0)
        assert waiter.read_result() == "None"
