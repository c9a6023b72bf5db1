"""File operations that depend on the FUSE adapter's translation, checked through a second mount."""

import errno
import os
import stat

from posix_support import (NOBODY, encode_acl, get_errno, rename_with_flags, requires_root,
                           run_as_user)

RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2


def encode_nobody_acl(nobody_permissions):
    """user::rw-, user:nobody:`nobody_permissions`, group::---, mask::rw-, other::---"""
    return encode_acl((0x01, 6, -1), (0x02, nobody_permissions, NOBODY), (0x04, 0, -1),
                      (0x10, 6, -1), (0x20, 0, -1))


def can_nobody_read(path):
    return run_as_user(NOBODY, "cat", path).returncode == 0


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
        os.posix_fallocate(file.fileno(), 0, 128 << 20)
    assert peer.stat().st_size == 128 << 20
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


@requires_root
def test_acl_change_takes_effect_on_peer_at_once(cluster):
    local, peer, _ = (mount / "frame" for mount in cluster.mounts)
    local.touch(0o600)
    assert not can_nobody_read(peer)
    os.setxattr(local, "system.posix_acl_access", encode_nobody_acl(4))
    assert can_nobody_read(peer)
    os.setxattr(local, "system.posix_acl_access", encode_nobody_acl(0))
    assert not can_nobody_read(peer)


@requires_root
def test_write_by_other_user_clears_set_user_id_bit(cluster):
    local, peer, _ = (mount / "tool" for mount in cluster.mounts)
    local.touch()
    local.chmod(0o4777)
    assert run_as_user(NOBODY, "sh", "-c", 'echo data >> "$0"', local).returncode == 0
    assert [stat.S_IMODE(path.stat().st_mode) for path in (local, peer)] == [0o777, 0o777]
