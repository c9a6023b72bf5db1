"""A node in a privileged container serves only the processes of its PID namespace."""

import subprocess
from pathlib import Path

import pytest

from local_cluster import WUTONG, run_wutong
from posix_support import run_command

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
