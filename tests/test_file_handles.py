"""open_by_handle_at(2) on a node whose kernel does not have the inode."""

import ctypes
import errno
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import run_wutong
from posix_support import get_errno, requires_root, run_command

pytestmark = requires_root

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
IN_CREATE = 0x100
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


@pytest.mark.parametrize("path", ["shot", "show/sequence/shot"])
@pytest.mark.parametrize("is_moved", [False, True])
def test_handle_of_watched_directory_outlasts_eviction_of_its_entry(cluster, path, is_moved):
    peer, mount, _ = cluster.mounts
    (peer / path).mkdir(parents=True)
    (peer / path / "frame").touch()
    handle = get_handle(mount / path)
    watch_descriptor = LIBC.inotify_init()
    try:
        assert LIBC.inotify_add_watch(watch_descriptor, bytes(mount / path), IN_CREATE) >= 0
        for round_index in range(3):
            run_command("mount", "-i", "-o", "remount", mount)  # Evicts the unused entries.
            if is_moved and round_index == 0:
                (peer / "final").mkdir()
                (peer / path).rename(peer / "final/shot")
            assert read_by_handle(mount, handle, os.listdir) == ["frame"]
    finally:
        os.close(watch_descriptor)


def test_handles_of_directories_open_while_peer_renames_their_ancestor(cluster):
    peer, mount, _ = cluster.mounts
    handles = []
    for index in range(200):
        (path := peer / f"show0/shot{index}").mkdir(parents=True)
        handles.append(get_handle(path))
    with ThreadPoolExecutor(1) as pool:
        errors = pool.submit(
            lambda: [get_errno(read_by_handle, mount, handle, os.fstat) for handle in handles])
        rename_count = 0
        while not errors.done():
            (peer / f"show{rename_count}").rename(peer / f"show{rename_count + 1}")
            rename_count += 1
            time.sleep(0.01)
    assert errors.result() == [0] * len(handles)


def test_handle_of_removed_file_is_stale(directories):
    (directories[0] / "frame").touch()
    handle = get_handle(directories[0] / "frame")
    (directories[0] / "frame").unlink()
    assert get_errno(read_by_handle, directories[1], handle, os.fstat) == errno.ESTALE


@pytest.mark.parametrize("node_id", [2, 1 << 28, 1 << 46, (1 << 47) - 1, (1 << 62) + 5])
def test_handle_of_no_inode_is_stale(directories, node_id):
    handle = struct.pack(HANDLE_FORMAT, 12, 0x81, *divmod(node_id, 1 << 32), 0)
    assert get_errno(read_by_handle, directories[0], handle, os.fstat) == errno.ESTALE


def read_contents(descriptor):
    return os.read(descriptor, 100)


def test_handle_from_before_restore_opens_no_other_file(create_cluster):
    cluster = create_cluster(3)
    nodes, mount = (0, 1, 2), cluster.mounts[0]
    cluster.kill_nodes(*nodes)
    for index in nodes:
        cluster.back_up_node(index)

    def write_frames(prefix):
        paths = [mount / f"{prefix}{index}" for index in range(200)]
        for path in paths:
            path.write_text(path.name)
        return paths

    cluster.start()
    lost_handles = [get_handle(path) for path in write_frames("lost")]
    cluster.erase_nodes(*nodes)
    for index in nodes:
        cluster.restore_node(index)
    cluster.start()
    assert get_errno(read_by_handle, mount, lost_handles[0], os.fstat) == errno.ESTALE
    write_frames("new")
    for handle in lost_handles:
        assert get_errno(read_by_handle, mount, handle, os.fstat) == errno.ESTALE


@pytest.mark.parametrize("event", ["restart", "crash", "stop"])
def test_generation_of_handles_outlasts_node_process(create_cluster, event):
    cluster = create_cluster(3, settings={"crash_timeout_seconds": 600})
    peer, _, mount = cluster.mounts
    cluster.kill_nodes(0, 1, 2)
    run_wutong("umount", mount)
    cluster.start()
    (peer / "log").write_bytes(b"old")
    handle = get_handle(mount / "log")
    assert struct.unpack_from(HANDLE_FORMAT, handle)[-1] != 0
    with (mount / "log").open("rb") as reader:
        if event == "restart":
            cluster.restart_node(2)
        elif event == "crash":
            cluster.kill_nodes(2)
            cluster.start_node(2)
        with (peer / "log").open("ab") as file:
            file.write(b"more")
        # The node opens the kernel's inode by its handle to raise its size.
        with open(os.memfd_create("copy"), "wb") as copy:
            assert os.sendfile(copy.fileno(), reader.fileno(), 3, 100) == 4
    if event == "stop":
        cluster.stop_node(2)
        cluster.start_node(2)
    assert get_handle(mount / "log") == handle
    assert read_by_handle(mount, handle, read_contents) == b"oldmore"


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
