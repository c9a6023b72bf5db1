"""The limits that docs/posix.md states, large and sparse files, and permission rules."""

import ctypes
import errno
import mmap
import os
import random
import stat

import pytest

from local_cluster import wait_until
from posix_support import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, MIB, allocate_range,
                           get_errno, libc, requires_root, run_as_user, run_command,
                           run_in_parallel, select_size)

MAX_FILE_SIZE = 1 << 50
TIB = 1 << 40
OWNER, MEMBER, OTHER, GROUP = 4001, 4002, 4003, 4242


def try_as_user(uid, script, path):
    """Returns whether `script` succeeds. "$0" is `path`. OWNER and MEMBER are also in GROUP."""
    groups = [] if uid == OTHER else [GROUP]
    return run_as_user(uid, "sh", "-ec", script, path, groups=groups).returncode == 0


def list_data_ranges(descriptor):
    ranges = []
    end = 0
    while get_errno(os.lseek, descriptor, end, os.SEEK_DATA) != errno.ENXIO:
        start = os.lseek(descriptor, end, os.SEEK_DATA)
        end = os.lseek(descriptor, start, os.SEEK_HOLE)
        ranges.append((start, end))
    return ranges


def test_file_size_limit(directories):
    with open(directories[0] / "file", "wb") as file:
        assert os.pwrite(file.fileno(), b"ab", MAX_FILE_SIZE - 1) == 1
        assert get_errno(os.pwrite, file.fileno(), b"a", MAX_FILE_SIZE) == errno.EFBIG
        assert get_errno(file.truncate, MAX_FILE_SIZE + 1) == errno.EFBIG
        assert get_errno(allocate_range, file.fileno(), 0, MAX_FILE_SIZE, 1) == errno.EFBIG
        assert get_errno(allocate_range, file.fileno(), 0, 0, TIB) == errno.ENOSPC
    with open(directories[1] / "file", "rb") as file:
        assert os.pread(file.fileno(), 10, MAX_FILE_SIZE - 2) == b"\0a"


def test_names_of_any_bytes_up_to_the_limit(directories):
    local, peer, _ = (bytes(directory) + b"/" for directory in directories)
    name = bytes(byte for byte in range(1, 256) if byte != ord("/")) + b"\xff"
    target = (name * 17)[:4095]
    os.symlink(target, local + name)
    assert os.listdir(peer) == [name]
    assert os.readlink(peer + name) == target
    assert get_errno(os.mkdir, local + name + b"x") == errno.ENAMETOOLONG
    assert get_errno(os.rename, local + name, local + name + b"x") == errno.ENAMETOOLONG
    assert get_errno(os.symlink, target + b"x", local + b"link") == errno.ENAMETOOLONG


def test_link_count_limit(directories):
    """Reaches the limit only at full size."""
    path = directories[0] / "file"
    path.touch()
    link_count = select_size(1000, 65000)
    for index in range(1, link_count):
        os.link(path, directories[0] / str(index))
    assert (directories[1] / "file").stat().st_nlink == link_count
    assert get_errno(os.link, path, directories[0] / "last") == select_size(0, errno.EMLINK)


def test_extended_attribute_limits(directories):
    local, peer, _ = directories
    assert get_errno(os.setxattr, local, "user." + "n" * 251, b"") == errno.ERANGE
    assert get_errno(os.setxattr, local, "user.a", bytes(65537)) == errno.E2BIG
    assert get_errno(os.setxattr, local, "unknown.a", b"") == errno.EOPNOTSUPP
    os.setxattr(local, "user.a", b"v" * 65536)
    assert get_errno(os.setxattr, local, "user.b", bytes(65536)) == errno.ENOSPC
    assert get_errno(os.setxattr, peer, "user.a", b"", os.XATTR_CREATE) == errno.EEXIST
    assert get_errno(os.setxattr, peer, "user.b", b"", os.XATTR_REPLACE) == errno.ENODATA
    assert os.getxattr(peer, "user.a") == b"v" * 65536
    # listxattr(2) cannot return more than 64 KiB of names.
    os.removexattr(local, "user.a")
    results = [get_errno(os.setxattr, local, f"user.{index:0250}", b"") for index in range(257)]
    assert results == [0] * 256 + [errno.ENOSPC]
    assert len(os.listxattr(peer)) == 256


def test_directory_link_count_is_exact_or_unknown(directories):
    for index in range(100):
        (directories[0] / str(index)).mkdir()
        assert directories[1].stat().st_nlink == (3 + index if index < 64 else 1)


@requires_root
@pytest.mark.parametrize("target", ["final/shot", "draft/shot"])
def test_rename_of_directory_that_peer_has_moved(directories, target):
    local, peer, _ = directories
    for name in ("draft/shot/frames", "review", "final"):
        (local / name).mkdir(parents=True)
    with open(local / "draft/shot/frames/1", "w"):  # Pins the kernel's entry of the directory.
        (peer / "draft/shot").rename(peer / "review/shot")
        (local / "review/shot").rename(local / target)
        assert [os.listdir(root / target / "frames") for root in (local, peer)] == [["1"]] * 2


def test_times_before_1970_and_after_2038(directories):
    for time_ns in (-1_000_000_001, (1 << 33) * 10**9 + 1):
        os.utime(directories[0], ns=(time_ns, time_ns))
        assert directories[1].stat().st_mtime_ns == time_ns


@pytest.mark.parametrize("removal", ["truncate", "punch", "unlink"])
def test_terabyte_sparse_file(shared_cluster, directories, removal):
    local, peer, _ = (directory / "volume" for directory in directories)
    size = 4 * TIB
    offsets = range(MIB, size, size // select_size(200, 10_000))
    with local.open("wb") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), b"%16d" % offset * 4096, offset)
        file.truncate(size)
    with peer.open("r+b", buffering=0) as file:
        descriptor = file.fileno()
        assert list_data_ranges(descriptor) == [(offset, offset + 65536) for offset in offsets]
        assert os.pread(descriptor, 17, offsets[-1] - 1) == b"\0%16d" % offsets[-1]
        assert os.fstat(descriptor).st_blocks * 512 == len(offsets) * 65536
        if removal == "truncate":
            file.truncate(0)
            file.truncate(size)
        elif removal == "punch":
            allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, size)
        if removal != "unlink":
            assert list_data_ranges(descriptor) == []
            assert os.pread(descriptor, 16, offsets[-1]) == bytes(16)
            wait_until(lambda: local.stat().st_blocks == 0)
    local.unlink()
    wait_until(lambda: shared_cluster.get_status()["used_bytes"] < 8 * MIB)


def test_punched_hole_takes_no_space(directories):
    with open(directories[0] / "file", "w+b", buffering=0) as file:
        file.write(b"x" * 300_000)
        allocate_range(file.fileno(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 4096, 200_000)
        assert list_data_ranges(file.fileno()) == [(0, 4096), (204_096, 300_000)]
        assert os.fstat(file.fileno()).st_blocks * 512 < 300_512
    assert (directories[1] / "file").read_bytes() == b"x" * 4096 + bytes(200_000) + b"x" * 95_904


def test_heavily_fragmented_file(directories):
    generator = random.Random(1)
    expected = bytearray(select_size(96, 512) * MIB)
    with open(directories[0] / "file", "wb", buffering=0) as file:
        file.truncate(len(expected))
        for index in range(select_size(10_000, 200_000)):
            data = generator.randbytes(generator.randrange(1, 300))
            offset = generator.randrange(len(expected) - len(data))
            os.pwrite(file.fileno(), data, offset)
            expected[offset:offset + len(data)] = data
            if index % 200 == 0:
                os.fsync(file.fileno())
    assert (directories[1] / "file").read_bytes() == expected
    os.truncate(directories[1] / "file", MIB + 1)
    assert (directories[2] / "file").read_bytes() == expected[:MIB + 1]
    (directories[2] / "file").unlink()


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


@requires_root
def test_sticky_directory_protects_files_of_other_users(directories):
    directories[0].chmod(0o1777)
    assert try_as_user(OWNER, 'touch "$0/frame"', directories[0])
    assert not try_as_user(OTHER, 'rm -f "$0/frame"', directories[1])
    assert not try_as_user(OTHER, 'touch "$0/new"; mv -f "$0/new" "$0/frame"', directories[1])
    assert try_as_user(OWNER, 'rm "$0/frame"', directories[2])


@requires_root
def test_default_acl_is_inherited_and_masked_by_chmod(directories):
    local, peer, _ = directories
    run_command("setfacl", "-d", "-m", f"g:{GROUP}:rwx,o::---", local)
    run_command("sh", "-ec", 'umask 077; mkdir "$0/shot"; touch "$0/shot/frame"', peer)
    assert stat.S_IMODE((local / "shot/frame").stat().st_mode) == 0o660
    assert try_as_user(MEMBER, 'echo >> "$0"', local / "shot/frame")
    assert not try_as_user(OTHER, 'cat "$0"', local / "shot/frame")
    (peer / "shot/frame").chmod(0o640)
    assert try_as_user(MEMBER, 'cat "$0"', local / "shot/frame")
    assert not try_as_user(MEMBER, 'echo >> "$0"', local / "shot/frame")


@requires_root
@pytest.mark.parametrize("mode,uid", [(0o6777, 0), (0o6777, OWNER), (0o6777, MEMBER),
                                      (0o6777, OTHER), (0o6766, OWNER), (0o6766, MEMBER)])
def test_set_id_bits_change_as_on_local_disk(directories, local_directory, mode, uid):
    scripts = ['echo >> "$0"', 'echo 1<> "$0"', ': > "$0"', 'truncate -s 1 "$0"',
               'fallocate -l 9 "$0"', f'chgrp {GROUP} "$0"', 'chmod g+r "$0"', 'touch "$0"',
               f'setfacl -m u:{MEMBER}:r "$0"']

    def get_outcome(script, path, observed_path):
        path.write_text("tool")
        os.chown(path, OWNER, GROUP)
        path.chmod(mode)
        return script, try_as_user(uid, script, path), oct(observed_path.stat().st_mode)

    assert [get_outcome(script, directories[0] / str(index), directories[1] / str(index))
            for index, script in enumerate(scripts)] == [
        get_outcome(script, local_directory / str(index), local_directory / str(index))
        for index, script in enumerate(scripts)]
