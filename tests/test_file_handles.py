"""open_by_handle_at(2) on a node whose kernel does not have the inode."""

import ctypes
import errno
import os
import struct

import pytest

from local_cluster import run_wutong
from posix_support import get_errno, requires_root, run_command

pytestmark = requires_root

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
HANDLE_FORMAT = "IiIII"  # The size, the type, the halves of the node id, and the generation.


def get_handle(path):
    handle = ctypes.create_string_buffer(struct.pack(HANDLE_FORMAT, 12, 0, 0, 0, 0))
    mount_id = ctypes.c_int()
    assert LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(mount_id), 0) == 0
    return handle.raw


def read_by_handle(directory, handle, read_descriptor):
    mount_descriptor = os.open(directory, os.O_RDONLY)
    descriptor = LIBC.open_by_handle_at(mount_descriptor, handle, os.O_RDONLY)
    os.close(mount_descriptor)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "open_by_handle_at failed")
    try:
        return read_descriptor(descriptor)
    finally:
        os.close(descriptor)


def test_handles_follow_moved_inodes(directories):
    local, peer, other = directories
    (local / "shot/layer").mkdir(parents=True)
    (local / "shot/layer/frame").write_bytes(b"pixels")
    layer, frame = (get_handle(local / "shot" / name) for name in ("layer", "layer/frame"))
    (local / "shot").rename(local / "final")
    assert read_by_handle(peer, frame, lambda descriptor: os.read(descriptor, 100)) == b"pixels"
    assert read_by_handle(other, layer, os.listdir) == ["frame"]


def test_handle_of_removed_file_is_stale(directories):
    (directories[0] / "frame").touch()
    handle = get_handle(directories[0] / "frame")
    (directories[0] / "frame").unlink()
    assert get_errno(read_by_handle, directories[1], handle, os.fstat) == errno.ESTALE


@pytest.mark.parametrize("node_id", [2, 1 << 28, 1 << 46, (1 << 47) - 1, (1 << 62) + 5])
def test_handle_of_no_inode_is_stale(directories, node_id):
    handle = struct.pack(HANDLE_FORMAT, 12, 0x81, *divmod(node_id, 1 << 32), 0)
    assert get_errno(read_by_handle, directories[0], handle, os.fstat) == errno.ESTALE


def evict_inodes(mount):
    run_command("mount", "-i", "-o", "remount", mount)


def test_handle_of_snapshot_mount_outlasts_eviction_but_not_the_mount(cluster):
    farm, snapshots = cluster.mounts[0], cluster.directory / "snapshots"
    snapshots.mkdir()
    (farm / "shot/layer").mkdir(parents=True)
    for name in ("monday", "tuesday"):
        (farm / "shot/layer/frame").write_text(name)
        run_wutong("snapshot", "create", farm, name)

    def read_frame(handle):
        return read_by_handle(snapshots, handle, lambda descriptor: os.read(descriptor, 100))

    try:
        run_wutong("snapshot", "mount", farm, snapshots)
        layer_path = snapshots / "monday/shot/layer"
        layer, frame = get_handle(layer_path), get_handle(layer_path / "frame")
        evict_inodes(snapshots)
        assert read_frame(frame) == b"monday"
        assert read_by_handle(snapshots, layer, lambda descriptor: os.readlink(
            f"/proc/self/fd/{descriptor}")) == str(layer_path)

        run_command("umount", "--lazy", snapshots)
        run_wutong("snapshot", "mount", farm, snapshots)
        assert (snapshots / "tuesday/shot/layer/frame").read_text() == "tuesday"
        assert get_errno(read_frame, frame) == errno.ESTALE
    finally:
        run_command("umount", "--lazy", snapshots)
