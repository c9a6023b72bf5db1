"""A peer changes an inode that a local process holds."""

import os
import subprocess
import time

import pytest

from posix_support import requires_root
from test_kernel_decisions import NOBODY, switch_user
from test_moved_directories import open_directory
from test_unlinked_inodes import GRACE_SECONDS


@requires_root
def test_new_owner_can_change_open_file(directories):
    with open(directories[0] / "frame", "w") as file:
        os.chown(directories[1] / "frame", NOBODY, -1)
        with switch_user(NOBODY):
            os.fchmod(file.fileno(), 0o600)


@requires_root
def test_new_owner_can_change_open_directory(directories):
    (directories[0] / "shot").mkdir()
    with open_directory(directories[0] / "shot") as descriptor:
        os.chown(directories[1] / "shot", NOBODY, -1)
        with switch_user(NOBODY):
            os.fchmod(descriptor, 0o700)


@requires_root
def test_member_of_new_group_can_set_group_id_bit(directories):
    (directories[0] / "shot").mkdir()
    os.chown(directories[0] / "shot", NOBODY, NOBODY)
    with open_directory(directories[0] / "shot") as descriptor:
        os.chown(directories[1] / "shot", -1, os.getegid())
        with switch_user(NOBODY):
            os.fchmod(descriptor, 0o2775)
        assert os.fstat(descriptor).st_mode & 0o7777 == 0o2775


@requires_root
def test_nested_mount_follows_rename_by_peer(directories):
    local, peer, _ = directories
    (local / "shot/scratch").mkdir(parents=True)
    script = ('mount -t tmpfs none shot/scratch; touch shot/scratch/frame; '
              'mv "$0/shot" "$0/final"; test ! -e shot; ls final/scratch')
    output = subprocess.check_output(["unshare", "--mount", "sh", "-ec", script, peer], cwd=local,
                                     text=True, timeout=60)
    assert output == "frame\n"


@requires_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a fenced node gets no refresh, so the kernel drops the old name")
def test_nested_mount_follows_rename_during_fence(cluster):
    peer, _, local = cluster.mounts
    (peer / "shot/scratch").mkdir(parents=True)
    script = ('mount -t tmpfs none shot/scratch; touch shot/scratch/frame; '
              'kill -STOP "$1"; mv "$0/shot" "$0/final"; kill -CONT "$1"; '
              'test ! -e shot; ls final/scratch')
    try:
        output = subprocess.check_output(
            ["unshare", "--mount", "sh", "-ec", script, peer, str(cluster.get_pid(2))], cwd=local,
            text=True, timeout=120)
    finally:
        cluster.resume_node(2)
    assert output == "frame\n"


@pytest.mark.xfail(raises=OSError, reason="a fence ends the locks that keep an unlinked file")
def test_open_file_survives_unlink_during_fence(cluster):
    (cluster.mounts[0] / "frame").write_bytes(b"pixels")
    with open(cluster.mounts[2] / "frame", "rb", buffering=0) as file:
        with cluster.keep_nodes_paused(2):
            (cluster.mounts[0] / "frame").unlink()
            time.sleep(1.5 * GRACE_SECONDS)
        assert file.read() == b"pixels"
