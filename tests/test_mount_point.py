"""No program reaches the local directory under a mount while its node stops or restarts."""

import contextlib
import ctypes
import errno
import os
import shutil
import socket

import pytest

from background_load import repeat_in_background
from local_cluster import read_mount_table, run_wutong, wait_until
from posix_support import get_errno, requires_root, run_command

MS_BIND = 4096


def list_mount_options(mount):
    lines = map(str.split, read_mount_table().splitlines())
    return [fields[3] for fields in lines if fields[1] == str(mount)]


@requires_root
@pytest.mark.parametrize("stop_method", ["stop_node", "kill_nodes"])
def test_every_publish_across_restarts_reaches_cluster(cluster, stop_method):
    options = list_mount_options(cluster.mounts[1])
    names = []  # Of the files whose `close` has succeeded.

    def publish_file(directory):
        with contextlib.suppress(OSError):
            (directory / str(len(names))).write_bytes(b"frame")
            names.append(str(len(names)))

    with repeat_in_background(publish_file, [cluster.mounts[1]]):
        for _ in range(2):
            getattr(cluster, stop_method)(1)
            cluster.start_node(1)
            count = len(names)
            wait_until(lambda: len(names) > count)
    assert set(names) <= set(os.listdir(cluster.mounts[0]))
    assert list_mount_options(cluster.mounts[1])[-1:] == options
    cluster.stop()
    assert os.listdir(cluster.mounts[1]) == []


@requires_root
def test_start_removes_stacked_dead_mounts(create_cluster):
    cluster = create_cluster(settings={"crash_timeout_seconds": 0})
    mount = cluster.mounts[1]
    cluster.kill_nodes(1)
    for _ in range(3):  # As each start did before Linux 6.5.
        assert ctypes.CDLL(None).mount(bytes(mount), bytes(mount), None, MS_BIND, None) == 0
    assert len(list_mount_options(mount)) >= 4
    cluster.start_node(1)
    assert len(list_mount_options(mount)) <= 2


def test_kernel_answers_nothing_from_caches_after_disconnection(cluster):
    mount = cluster.mounts[1]
    (mount / "frame").write_bytes(b"frame")
    file = (mount / "frame").open("rb", buffering=0)
    assert file.read() == b"frame" and mount.stat()
    run_wutong("umount", mount)
    assert get_errno(os.pread, file.fileno(), 5, 0) == errno.ENOTCONN
    assert get_errno(file.close) == errno.ENOTCONN


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "restarted"])
def test_mount_point_is_removable_after_unmount(cluster, is_running):
    mount = cluster.mounts[1]
    cluster.stop_node(1)
    assert get_errno(os.mkdir, mount / "shot") == errno.ENOTCONN
    if is_running:
        cluster.start_node(1)
    run_wutong("umount", mount)
    run_command("rm", "-rf", mount)
    cluster.stop()
    shutil.rmtree(mount.parent)


def test_umount_refuses_path_inside_mount(cluster):
    mount = cluster.mounts[0]
    (mount / "shot").mkdir()
    result = run_wutong("umount", mount / "shot", check=False)
    assert result.returncode == 1 and "is not a mount point" in result.stderr
    assert os.listdir(mount) == ["shot"]
    run_wutong("umount", f"{cluster.mounts[1]}/./")
    assert not os.path.ismount(cluster.mounts[1])


def test_failed_first_start_leaves_mount_point_unwritable(cluster):
    mount = cluster.mounts[1]
    cluster.stop_node(1)
    run_wutong("umount", mount)
    with socket.create_server(cluster.get_address(1)):
        result = run_wutong("node", "run", "--config", cluster.get_config_path(1), check=False)
    assert result.returncode == 1 and "in use" in result.stderr
    assert get_errno(os.mkdir, mount / "shot") == errno.ENOTCONN
    cluster.start_node(1)
    (mount / "shot").mkdir()
    assert os.listdir(cluster.mounts[0]) == ["shot"]


@requires_root
def test_reservation_protects_contents_of_local_directory(cluster):
    mount = cluster.mounts[1]
    cluster.stop_node(1)
    run_wutong("umount", mount)
    (mount / "shots/010").mkdir(parents=True)
    (mount / "shots/010/frame").write_text("old")
    (mount / "link").symlink_to(cluster.directory)
    os.mkfifo(mount / "pipe")
    reserve_arguments = ["reserve-mount-point", "--config", cluster.get_config_path(1)]
    try:
        assert "symbolic link" in run_wutong(*reserve_arguments).stderr
        run_command("umount", "--no-canonicalize", mount)  # As systemd does at a shutdown.
        assert get_errno(os.mkdir, mount / "shots/020") == errno.EPERM
        for name in ("frame", "new_frame"):
            assert get_errno((mount / "shots/010" / name).write_text, "new") == errno.EPERM
        (cluster.directory / "unprotected").touch()
    finally:
        run_wutong(*reserve_arguments)
        run_wutong("umount", mount)
    assert (mount / "shots/010/frame").read_text() == "old"
    shutil.rmtree(mount)


@requires_root
def test_reservation_prevents_write_through_link_in_local_directory(cluster, tmp_path):
    mount = cluster.mounts[1]
    cluster.stop_node(1)
    run_wutong("umount", mount)
    (mount / "shots").symlink_to(tmp_path)
    reserve_arguments = ["reserve-mount-point", "--config", cluster.get_config_path(1)]
    try:
        run_wutong(*reserve_arguments)
        run_command("umount", "--no-canonicalize", mount)
        write_errno = get_errno((mount / "shots/frame").write_text, "new")
    finally:
        run_wutong(*reserve_arguments)
        run_wutong("umount", mount)
    assert write_errno != 0, "the frame has gone to local disk"
    assert [path.readlink() for path in mount.iterdir()] == [(mount / "shots").readlink()]


@requires_root
def test_reservation_leaves_own_disk_writable(local_directory):
    mount, config = local_directory / "srv", local_directory / "wutong.toml"
    mount.mkdir()
    (mount / "disk").touch()
    config.write_text(f'mount_point = "{mount}"\ndisk_path = "{mount}/disk"\n'
                      f'runtime_directory = "{local_directory}/run"\n')
    try:
        run_wutong("reserve-mount-point", "--config", config)
        run_command("umount", "--no-canonicalize", mount)
        assert get_errno((mount / "disk").write_text, "block") == 0
    finally:
        run_command("chattr", "-R", "-i", mount)
