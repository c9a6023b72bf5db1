"""syncfs and sync wait for the writes to open files. test_debian_kernel.py runs the last test."""

import errno
import mmap
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from asynchronous_io import invoke_system_call
from posix_support import call_libc, get_errno, requires_root, run_command, run_in_parallel

SYS_PIDFD_GETFD = 438


def test_syncfs_keeps_mapped_pages(cluster):
    with open(cluster.mounts[0] / "image", "w+b") as file:
        file.truncate(3)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert mapping[:] == bytes(3)
            byte_count = cluster.get_metrics(0)["fuse_read_bytes_total"]
            for index in range(3):
                mapping[index] = 1
                call_libc("syncfs", file.fileno())
            assert cluster.get_metrics(0)["fuse_read_bytes_total"] == byte_count


def check_changes_survive_kill(cluster, synchronize):
    mount = cluster.mounts[2]
    (mount / "mapped").write_bytes(b"old")
    with (open(mount / "written", "wb", buffering=0) as written,
          open(mount / "mapped", "r+b") as mapped):
        descriptors = [os.dup(written.fileno())]
        mapping = mmap.mmap(mapped.fileno(), 0)
    for contents in (b"one", b"two", b"new"):
        os.pwrite(descriptors[0], contents, 0)
        mapping[:] = contents
        descriptors.append(os.open(mount / contents.decode(), os.O_CREAT | os.O_WRONLY))
        synchronize(descriptors[0])
    cluster.kill_nodes(2)
    mapping.close()
    assert get_errno(call_syncfs, descriptors[0]) != 0
    for descriptor in descriptors:
        get_errno(os.close, descriptor)
    assert {path.name: path.read_bytes() for path in cluster.mounts[0].iterdir()} == {
        "written": b"new", "mapped": b"new", "one": b"", "two": b"", "new": b""}
    assert "writes are synchronous" not in cluster.read_log(2)


def call_syncfs(descriptor):
    call_libc("syncfs", descriptor)


def test_each_syncfs_makes_changes_durable(cluster):
    check_changes_survive_kill(cluster, call_syncfs)


def test_concurrent_syncfs_calls_make_writes_durable(cluster):
    round_count = 50
    descriptors = [os.open(cluster.mounts[2] / str(index), os.O_CREAT | os.O_WRONLY)
                   for index in range(4)]

    def write_and_synchronize(descriptor):
        for _ in range(round_count):
            os.write(descriptor, b"x")
            call_syncfs(descriptor)

    run_in_parallel(write_and_synchronize, descriptors)
    cluster.kill_nodes(2)
    for index, descriptor in enumerate(descriptors):
        get_errno(os.close, descriptor)
        assert (cluster.mounts[0] / str(index)).read_bytes() == b"x" * round_count


def test_syncfs_reports_dropped_write(cluster):
    (cluster.mounts[2] / "frame").write_bytes(b"old")
    descriptor = os.open(cluster.mounts[2] / "frame", os.O_WRONLY)
    os.write(descriptor, b"new")
    with cluster.keep_nodes_paused(2):
        (cluster.mounts[0] / "frame").write_bytes(b"peer")
    assert (cluster.mounts[2] / "frame").read_bytes() == b"peer"
    error = get_errno(call_syncfs, descriptor)
    get_errno(os.close, descriptor)
    assert error == errno.EIO


def test_commit_continues_after_its_syncfs_is_killed(cluster):
    contents = os.urandom(1_500_000)  # Too large for a log record, and below an early upload.
    with open(cluster.mounts[2] / "frame", "wb", buffering=0) as file:
        file.write(contents)
        os.fsync(file)
        caller = subprocess.Popen(["sh", "-c", 'read line; exec sync -f "$0"', file.name],
                                  stdin=subprocess.PIPE)
        file.write(contents)
        with cluster.keep_nodes_paused(0, 1):
            with pytest.raises(subprocess.TimeoutExpired):
                caller.communicate(timeout=0.5)
            caller.kill()
            caller.wait(60)
    assert (cluster.mounts[0] / "frame").read_bytes() == 2 * contents


@requires_root
def test_syncfs_fails_if_killed_node_closes_its_connection_late(cluster):
    pid = cluster.get_pid(2)
    process = os.pidfd_open(pid)
    number = min(int(path.name) for path in Path(f"/proc/{pid}/fd").iterdir()
                 if os.path.realpath(path) == "/dev/fuse")
    descriptor = os.open(cluster.mounts[2] / "frame", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"frame")
    # This duplicate stands for a thread of the node that exits after the main thread.
    device = invoke_system_call(SYS_PIDFD_GETFD, process, number, 0)
    with ThreadPoolExecutor(1) as executor:
        os.kill(pid, signal.SIGSTOP)
        call = executor.submit(get_errno, call_syncfs, descriptor)
        wait([call], timeout=0.2)
        os.kill(pid, signal.SIGKILL)
        wait([call], timeout=1)
        os.close(device)
    for open_descriptor in (process, descriptor):
        get_errno(os.close, open_descriptor)
    assert call.result() != 0


@requires_root
def test_syncfs_fails_if_node_is_killed_with_its_watchdog(cluster):
    """ECONNABORTED would show that the kernel has ended the requests, in an arbitrary order."""
    descriptor = os.open(cluster.mounts[2] / "frame", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"frame")
    with ThreadPoolExecutor(1) as executor, cluster.keep_nodes_paused(0, 1):
        call = executor.submit(get_errno, call_syncfs, descriptor)
        wait([call], timeout=0.2)
        cluster.pause_node(2)
        os.kill(*cluster.list_watchdogs(2), signal.SIGKILL)
        cluster.kill_nodes(2)
    get_errno(os.close, descriptor)
    assert call.result() == errno.ENOTCONN


@requires_root
def test_mount_is_not_busy_after_last_close(cluster):
    (cluster.mounts[2] / "frame").write_bytes(b"frame")
    call_libc("umount", bytes(cluster.mounts[2]))


@requires_root
def test_bind_mount_of_read_only_mount_buffers_writes(cluster, tmp_path):
    run_command("mount", "--bind", cluster.mounts[2], tmp_path)
    try:
        run_command("mount", "-o", "remount,bind,ro", cluster.mounts[2])
        (tmp_path / "frame").write_bytes(b"frame")
    finally:
        run_command("umount", tmp_path)
    assert "writes are synchronous" not in cluster.read_log(2)


@requires_root
def test_writes_on_detached_mount_are_synchronous(cluster):
    root = os.open(cluster.mounts[2], os.O_PATH)
    subprocess.run(["umount", "--lazy", cluster.mounts[2]], check=True, timeout=30)
    descriptor = os.open("frame", os.O_CREAT | os.O_WRONLY, dir_fd=root)
    os.close(root)
    os.write(descriptor, b"frame")
    call_syncfs(descriptor)
    cluster.kill_nodes(2)
    get_errno(os.close, descriptor)
    assert (cluster.mounts[0] / "frame").read_bytes() == b"frame"


@pytest.mark.skipif(not os.uname().release.startswith("6.1."),
                    reason="would flush other tests' files, and Linux 7.0 to 7.3 do not wait")
def test_each_sync_makes_changes_durable(cluster):
    check_changes_survive_kill(cluster, lambda _: os.sync())
    assert "WARNING: CPU" not in run_command("dmesg")
