"""File operations that depend on the FUSE adapter's translation, checked through a second mount."""

import ctypes
import errno
import mmap
import os
import stat

from posix_support import MIB, get_errno, libc, rename_with_flags, run_in_parallel

RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2


def test_links_special_files_and_rename_flags(cluster):
    local, peer, _ = cluster.mounts
    (local / "a").write_text("a")
    (local / "b").write_text("b")
    os.link(local / "a", local / "hard")
    os.symlink("a", local / "soft")
    os.mkfifo(local / "fifo")
    assert (peer / "hard").stat().st_nlink == 2
    assert (peer / "soft").read_text() == "a"
    assert stat.S_ISFIFO((peer / "fifo").stat().st_mode)
    assert get_errno(rename_with_flags, local / "a", local / "b", RENAME_NOREPLACE) == errno.EEXIST
    rename_with_flags(local / "a", local / "b", RENAME_EXCHANGE)
    assert [(peer / name).read_text() for name in ("a", "b", "soft")] == ["b", "a", "b"]
    assert os.statvfs(peer).f_bavail > 0


def test_listing_spans_several_requests(cluster):
    names = {f"{index}".ljust(1 + index % 255, "x") for index in range(1000)}
    for name in names:
        (cluster.mounts[0] / name).touch()
    assert sorted(os.listdir(cluster.mounts[1])) == sorted(names)


def test_sparse_file_seek_and_allocate(cluster):
    local, peer, _ = (mount / "volume" for mount in cluster.mounts)
    with local.open("wb") as file:
        os.pwrite(file.fileno(), b"data", 64 << 20)
        os.posix_fallocate(file.fileno(), 64 << 20, 64 << 20)
    assert (peer.stat().st_size, peer.stat().st_blocks * 512) == (128 << 20, 64 << 20)
    with peer.open("rb") as file:
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == 64 << 20
        assert os.pread(file.fileno(), 6, (64 << 20) - 1) == b"\0data\0"


def test_extended_attributes(cluster):
    local, peer, _ = (mount / "frame" for mount in cluster.mounts)
    local.touch()
    os.setxattr(local, "user.shot", b"x" * 1000)
    assert os.listxattr(peer) == ["user.shot"]
    assert os.getxattr(peer, "user.shot") == b"x" * 1000
    os.removexattr(peer, "user.shot")
    assert os.listxattr(local) == []


def test_writers_on_several_nodes_share_one_file(directories):
    (directories[0] / "file").touch()

    def write_records(node):
        with open(directories[node] / "file", "r+b", buffering=0) as file:
            for index in range(node, 900, 3):
                os.pwrite(file.fileno(), b"%1001d" % index, 1001 * index)

    run_in_parallel(write_records, range(3))
    expected = b"".join(b"%1001d" % index for index in range(900))
    assert all((directory / "file").read_bytes() == expected for directory in directories)


def test_mapping_outlives_descriptor_and_name(directories):
    contents = os.urandom(3 * MIB)
    (directories[0] / "scene").write_bytes(contents)
    with open(directories[1] / "scene", "rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
    (directories[0] / "scene").unlink()
    with mapping:
        assert mapping[:] == contents


def test_copy_file_range_with_huge_length(directories):
    contents = os.urandom(2 * MIB + 5)
    (directories[0] / "source").write_bytes(contents)
    with open(directories[1] / "source") as source, open(directories[1] / "copy", "w") as copy:
        while os.copy_file_range(source.fileno(), copy.fileno(), (1 << 63) - (1 << 30)):
            pass
    assert (directories[2] / "copy").read_bytes() == contents


def test_readdir_offset_is_stable_across_nodes_and_growth(directories):
    class Dirent(ctypes.Structure):
        _fields_ = [("inode", ctypes.c_uint64), ("next_offset", ctypes.c_int64),
                    ("size", ctypes.c_uint16), ("type", ctypes.c_uint8),
                    ("name", ctypes.c_char * 256)]

    def list_from_offset(directory, offset):
        descriptor = os.open(directory, os.O_RDONLY)
        os.lseek(descriptor, offset, os.SEEK_SET)
        buffer = ctypes.create_string_buffer(MIB)
        entries = []
        while (size := libc.getdents64(descriptor, buffer, MIB // 2)) > 0:
            position = 0
            while position < size:
                entry = Dirent.from_buffer(buffer, position)
                entries.append((entry.name, entry.inode, entry.next_offset))
                position += entry.size
        os.close(descriptor)
        return entries

    for index in range(40):
        (directories[0] / f"old{index}").touch()
    entries = list_from_offset(directories[0], 0)
    for index in range(500):  # Stripes the directory.
        (directories[1] / f"new{index}").touch()
    resumed = list_from_offset(directories[2], entries[20][2])
    assert [entry for entry in resumed if entry[0].startswith(b"old")] == entries[21:]
    assert all(os.stat(bytes(directories[2]) + b"/" + name).st_ino == inode
               for name, inode, _ in entries)
