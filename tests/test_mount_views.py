"""A restarted node keeps the flags and the nested mounts that each namespace had on its mount."""

import contextlib
import errno
import os
import subprocess
from pathlib import Path

import pytest

from local_cluster import wait_until
from posix_support import get_errno, requires_root


@contextlib.contextmanager
def start_sandbox(mount, script):
    """Yields the path of `mount` in a new mount namespace in which `script` has run."""
    with subprocess.Popen(["unshare", "--mount", "--propagation", "slave", "sh", "-ec",
                           f"{script}; echo started; read -r line", mount],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"started\n"
        yield Path(f"/proc/{process.pid}/root{mount}")


@requires_root
@pytest.mark.parametrize("is_killed", [False, True])
def test_restart_keeps_restrictions_of_sandboxes(cluster, is_killed):
    mount = cluster.mounts[2]
    for name in ("output", "secret"):
        (mount / name).mkdir()
    (mount / "scene").write_text("scene")
    subprocess.run(["mount", "--make-shared", mount], check=True, timeout=30)
    make_read_only = 'mount -o remount,bind,ro "$0"'
    add_mounts = 'mount --bind "$0/output" "$0/output"; mount -t tmpfs none "$0/secret"'
    with (start_sandbox(mount, make_read_only) as reader,
          start_sandbox(mount, f"{add_mounts}; {make_read_only}") as worker):
        for index in range(3):
            (cluster.kill_nodes if is_killed else cluster.stop_node)(2)
            cluster.start_node(2)
            wait_until(lambda: not get_errno(os.stat, worker / "scene"))
            for view in (reader, worker):
                assert (view / "scene").read_text() == "scene"
                assert get_errno((view / "new").touch) == errno.EROFS
            assert get_errno(os.listdir, worker / "secret") == errno.ENOTCONN
            (worker / f"output/{index}").write_text("frame")
            assert (cluster.mounts[0] / f"output/{index}").read_text() == "frame"
            (mount / f"secret/{index}").touch()


@requires_root
def test_lost_nested_mount_fails_until_it_is_unmounted(cluster):
    path = cluster.mounts[2] / "scratch"
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", path], check=True, timeout=30)
    for _ in range(2):
        cluster.stop_node(2)
        cluster.start_node(2)
        wait_until(lambda: not get_errno(os.listdir, path.parent))
        assert get_errno((path / "frame").touch) == errno.ENOTCONN
    subprocess.run(["umount", path], check=True, timeout=30)
    assert os.listdir(path) == []
