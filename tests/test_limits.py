"""The limits that docs/posix.md states, and large and sparse files."""

import errno
import os
import random

import pytest

from local_cluster import wait_until
from posix_support import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, MIB, allocate_range,
                           get_errno, select_size)

MAX_FILE_SIZE = 1 << 50
TIB = 1 << 40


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
        assert list_data_ranges(descriptor) == [
            (offset - offset % 4096, offset + 65536 + -offset % 4096) for offset in offsets]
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
        assert list_data_ranges(file.fileno()) == [(0, 4096), (200_704, 300_000)]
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
