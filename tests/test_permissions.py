"""Modes, ACLs and set-id bits, as other users see them on another mount."""

import errno
import os
import stat

import pytest

from posix_support import (NOBODY, encode_acl, get_errno, repeat_in_processes, requires_root,
                           run_as_user, run_command)

pytestmark = requires_root

OWNER, MEMBER, OTHER, GROUP = 4001, 4002, 4003, 4242


def try_as_user(uid, script, path):
    """Returns whether `script` succeeds. "$0" is `path`. OWNER and MEMBER are also in GROUP."""
    groups = [] if uid == OTHER else [GROUP]
    return run_as_user(uid, "sh", "-ec", script, path, groups=groups).returncode == 0


def encode_nobody_acl(nobody_permissions):
    """user::rw-, user:nobody:`nobody_permissions`, group::---, mask::rw-, other::---"""
    return encode_acl((0x01, 6, -1), (0x02, nobody_permissions, NOBODY), (0x04, 0, -1),
                      (0x10, 6, -1), (0x20, 0, -1))


def can_nobody_read(path):
    return run_as_user(NOBODY, "cat", path).returncode == 0


def test_acl_change_takes_effect_on_peer_at_once(cluster):
    local, peer, _ = (mount / "frame" for mount in cluster.mounts)
    local.touch(0o600)
    assert not can_nobody_read(peer)
    os.setxattr(local, "system.posix_acl_access", encode_nobody_acl(4))
    assert can_nobody_read(peer)
    os.setxattr(local, "system.posix_acl_access", encode_nobody_acl(0))
    assert not can_nobody_read(peer)


def test_write_by_other_user_clears_set_user_id_bit(cluster):
    local, peer, _ = (mount / "tool" for mount in cluster.mounts)
    local.touch()
    local.chmod(0o4777)
    assert run_as_user(NOBODY, "sh", "-c", 'echo data >> "$0"', local).returncode == 0
    assert [stat.S_IMODE(path.stat().st_mode) for path in (local, peer)] == [0o777, 0o777]


def test_sticky_directory_protects_files_of_other_users(directories):
    directories[0].chmod(0o1777)
    assert try_as_user(OWNER, 'touch "$0/frame"', directories[0])
    assert not try_as_user(OTHER, 'rm -f "$0/frame"', directories[1])
    assert not try_as_user(OTHER, 'touch "$0/new"; mv -f "$0/new" "$0/frame"', directories[1])
    assert try_as_user(OWNER, 'rm "$0/frame"', directories[2])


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


@pytest.mark.parametrize("prefix,has_capabilities", [
    ([], True),
    (["setpriv", "--bounding-set=-fsetid,-sys_admin"], False),
    (["unshare", "--map-root-user"], False),
    (["setpriv", f"--reuid={OTHER}", "--inh-caps=+fsetid,+sys_admin",
      "--ambient-caps=+fsetid,+sys_admin"], True)])
def test_fallocate_and_listxattr_depend_on_capabilities(directories, prefix, has_capabilities):
    path = directories[0] / "program"
    path.touch()
    path.chmod(0o4777)
    os.setxattr(path, "trusted.origin", b"")
    source = ("import os, sys; os.posix_fallocate(os.open(sys.argv[1], os.O_WRONLY), 0, 1);"
              "print(os.listxattr(sys.argv[1]))")
    names = run_command(*prefix, "/usr/bin/python3", "-c", source, path)
    assert ("trusted.origin" in names) == has_capabilities
    assert bool(path.stat().st_mode & stat.S_ISUID) == has_capabilities


def test_group_reads_no_acl_below_directory_whose_acl_peer_removes(directories):
    local, peer, _ = directories
    name = "system.posix_acl_access"
    acls = [encode_acl((1, 7, -1), (2, 7, OTHER), (4, 0, -1), (16, 7, -1), (32, 0, -1)),
            encode_acl((1, 7, -1), (4, 0, -1), (32, 0, -1))]
    (peer / "contract").touch()
    os.chown(peer, 0, GROUP)
    for path in (peer, peer / "contract"):
        os.setxattr(path, name, acls[0])

    def read_acl():
        os.setgid(GROUP)
        os.setuid(MEMBER)
        assert get_errno(os.getxattr, local / "contract", name) != 0

    assert not any(repeat_in_processes(
        [read_acl, lambda: [os.setxattr(peer, name, acl) for acl in acls]], seconds=4))


@pytest.mark.parametrize("uses_path", [False, True])
def test_acl_of_open_directory_is_absent_after_peer_removes_it(directories, uses_path):
    local, peer, _ = directories
    name = "system.posix_acl_access"
    os.chown(peer, OTHER, GROUP)
    run_command("setfacl", f"--set=u::rwx,u:{MEMBER}:rwx,g::-,o::-", peer)
    descriptor = os.open(local, os.O_RDONLY)
    try:
        target = f"/proc/self/fd/{descriptor}" if uses_path else descriptor
        assert os.getxattr(target, name)
        run_command("setfacl", "-b", peer)
        assert get_errno(os.getxattr, target, name) == errno.ENODATA
    finally:
        os.close(descriptor)


def test_user_copies_read_only_file_with_acl_and_attribute(directories):
    local, peer, _ = directories
    local.chmod(0o777)
    (local / "asset").write_text("released")
    os.setxattr(local / "asset", "user.checksum", b"0123")
    run_command("setfacl", "-m", f"g:{GROUP}:r", local / "asset")
    (local / "asset").chmod(0o444)
    result = run_as_user(OTHER, "/usr/bin/python3", "-c",
                         "import shutil, sys; shutil.copy2(*sys.argv[1:])",
                         peer / "asset", peer / "copy")
    assert result.returncode == 0, result.stderr
    assert os.listxattr(local / "copy") == ["user.checksum", "system.posix_acl_access"]
