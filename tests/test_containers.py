"""A node in a privileged container serves only the processes of its PID namespace."""

import errno
import fcntl
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import WUTONG, run_wutong
from posix_support import get_errno, run_command

# As with `docker run --privileged`, /dev is a tmpfs that gets no device that is added later.
CONTAINER_SCRIPT = """
mkdir devices
mount -t tmpfs none devices
cp -a /dev/null /dev/urandom /dev/fuse devices
mount --move devices /dev
"$0" node start --config wutong.toml
"$0" node wait --config wutong.toml
echo started
exec cat
"""
SEND_DESCRIPTOR = """
import os, socket, sys
socket.send_fds(socket.socket(fileno=0), [b"x"], [os.open(sys.argv[1], os.O_RDWR)])
"""


@pytest.fixture
def container_pid(cluster):
    """Moves node 2 into a container. Yields the id of that container's first process."""
    run_wutong("umount", cluster.mounts[2])
    cluster.stop_node(2)
    with subprocess.Popen(
            ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", CONTAINER_SCRIPT,
             WUTONG.resolve()],
            cwd=cluster.get_node_directory(2), stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as launcher:
        assert b"started\n" in launcher.stdout
        pid = int(Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text())
        yield pid
        run_in_container(pid, WUTONG.resolve(), "node", "stop", "--config",
                         cluster.get_config_path(2))


def run_in_container(pid, *arguments, **options):
    return run_command("nsenter", "--target", pid, "--pid", "--mount", *arguments, timeout=120,
                       **options)


def test_node_in_privileged_container_serves_its_processes(cluster, container_pid):
    run_in_container(container_pid, "sh", "-ec",
                     'cd "$0"; echo frame > partial; mv partial frame', cluster.mounts[2])
    assert (cluster.mounts[0] / "frame").read_text() == "frame\n"
    assert "sync(2)" not in cluster.read_log(2)


def test_process_outside_container_cannot_open_or_change_files(cluster, container_pid):
    peer, mount = cluster.mounts[0], Path(f"/proc/{container_pid}/root{cluster.mounts[2]}")
    (peer / "frame").write_bytes(b"frame")
    os.setxattr(peer / "frame", "user.key", b"value")
    (peer / "shot").mkdir()
    old_status = (peer / "frame").stat()
    path, new_path = mount / "frame", mount / "new"
    for function, *arguments in [
            (os.open, path, os.O_RDONLY), (os.open, path, os.O_RDWR | os.O_TRUNC),
            (os.open, new_path, os.O_CREAT | os.O_WRONLY), (os.listdir, mount),
            (os.mkdir, new_path), (os.mkfifo, new_path), (os.symlink, "frame", new_path),
            (os.link, path, new_path), (os.rename, path, new_path), (os.unlink, path),
            (os.rename, mount / "shot", new_path), (os.rmdir, mount / "shot"),
            (os.truncate, path, 0), (os.utime, path, (1, 1)), (os.chmod, path, 0),
            (os.setxattr, path, "user.key", b""), (os.removexattr, path, "user.key")]:
        assert get_errno(function, *arguments) == errno.EACCES, (function, arguments)
    assert sorted(os.listdir(peer)) == ["frame", "shot"]
    assert (peer / "frame").stat() == old_status
    assert cluster.read_log(2).count("--pid=host") == 1
    for size in range(5):
        os.truncate(peer / "frame", size)
        assert path.stat().st_size == size


def test_process_outside_container_can_only_read_received_descriptor(cluster, container_pid):
    (cluster.mounts[0] / "frame").write_bytes(b"frame")
    sender, receiver = socket.socketpair()
    with sender, receiver:
        run_in_container(container_pid, sys.executable, "-c", SEND_DESCRIPTOR,
                         cluster.mounts[2] / "frame", stdin=sender)
        _, (descriptor,), _, _ = socket.recv_fds(receiver, 1, 1)
    with open(descriptor, "r+b", buffering=0) as file:
        assert get_errno(file.write, b"other") == errno.EACCES
        assert get_errno(file.truncate, 0) == errno.EACCES
        assert get_errno(os.posix_fallocate, descriptor, 0, 100) == errno.EACCES
        assert get_errno(fcntl.flock, file, fcntl.LOCK_EX) == errno.EACCES
        fcntl.flock(file, fcntl.LOCK_UN)
        assert file.read() == b"frame"
    assert (cluster.mounts[0] / "frame").read_bytes() == b"frame"
