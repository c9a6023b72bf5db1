"""The kernel's decisions from its own copy of a name or an owner are as right as the node's."""

import contextlib
import errno
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import FULL_TIMEOUT_AGE, wait_until
from posix_support import (NOBODY, cache_name, encode_acl, get_errno, rename_with_flags,
                           requires_root, run_as_user, run_in_parallel)

RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
OTHER_USER = 2001
GROUP = 3001
CREATE_FUNCTIONS = pytest.mark.parametrize("create_path", [Path.touch, Path.mkdir],
                                           ids=["file", "directory"])


@contextlib.contextmanager
def switch_user(uid):
    os.seteuid(uid)
    try:
        yield
    finally:
        os.seteuid(0)


@CREATE_FUNCTIONS
@pytest.mark.parametrize("flags", [0, RENAME_NOREPLACE])
@pytest.mark.parametrize("target_parent", ["todo", "running"])
def test_racing_renames_have_one_winner(directories, create_path, flags, target_parent):
    job_count = 100
    for name in ("todo", "running"):
        (directories[0] / name).mkdir()
    for job in range(job_count):
        create_path(directories[0] / f"todo/{job}")
    barrier = threading.Barrier(len(directories), timeout=60)

    def take_jobs(root):
        def take_job(job):
            barrier.wait()
            return get_errno(rename_with_flags, root / f"todo/{job}",
                             root / f"{target_parent}/{job}.taken", flags)

        return list(map(take_job, range(job_count)))

    outcomes = {tuple(sorted(errors)) for errors in zip(*run_in_parallel(take_jobs, directories))}
    assert outcomes == {(0, errno.ENOENT, errno.ENOENT)}


@CREATE_FUNCTIONS
def test_each_racing_exchange_takes_effect(directories, create_path):
    for name in "ab":
        create_path(directories[0] / name)
    inode = (directories[0] / "a").stat().st_ino
    for _ in range(200):
        run_in_parallel(lambda root: rename_with_flags(root / "a", root / "b", RENAME_EXCHANGE),
                        directories[:2])
        assert (directories[2] / "a").stat().st_ino == inode


def test_directory_that_peer_moves_during_rmdir_stays_usable(directories):
    local, peer, _ = directories

    def repeat_rmdir():
        while get_errno(os.rmdir, local / "out") in (errno.ENOENT, errno.ENOTEMPTY):
            pass

    with ThreadPoolExecutor(1) as pool:
        for trial in range(150):
            (peer / "out").mkdir()
            (peer / "out/frame").touch()
            descriptor = os.open(local / "out", os.O_DIRECTORY)
            removal = pool.submit(repeat_rmdir)
            (peer / "out").rename(peer / str(trial))
            (peer / "out").mkdir()
            removal.result()
            assert os.listdir(descriptor) == os.listdir(local / str(trial)) == ["frame"]
            os.close(descriptor)


OWNER_CALLS = {
    "chmod": lambda path: os.chmod(path, 0o700),
    "chown": lambda path: os.chown(path, os.geteuid(), -1),
    "utime": lambda path: os.utime(path, (1, 1)),
    "acl": lambda path: os.setxattr(path, "system.posix_acl_access",
                                    encode_acl((1, 7, -1), (4, 0, -1), (32, 0, -1))),
    "sticky_rename": lambda path: os.rename(path, f"{path}.old"),
}


@requires_root
@CREATE_FUNCTIONS
def test_only_new_owner_may_change_cached_name(directories, create_path):
    local, peer, _ = directories
    local.chmod(0o1777)
    cases = [(call, uid, f"{name}{uid}")
             for name, call in OWNER_CALLS.items() for uid in (NOBODY, OTHER_USER)]
    with switch_user(NOBODY):
        for _, _, name in cases:
            create_path(local / name)
    time.sleep(FULL_TIMEOUT_AGE)
    for call, uid, name in cases:
        cache_name(local / name)
        os.chown(peer / name, OTHER_USER, -1)
        with switch_user(uid):
            assert get_errno(call, local / name) == (errno.EPERM if uid == NOBODY else 0), name


@requires_root
def test_former_owner_cannot_change_open_file(directories):
    local, peer, _ = (directory / "frame" for directory in directories)
    local.touch()
    os.chown(local, NOBODY, -1)
    with open(local) as file:
        os.chown(peer, OTHER_USER, -1)
        with switch_user(NOBODY):
            for name in ("chmod", "chown", "utime", "acl"):
                assert get_errno(OWNER_CALLS[name], file.fileno()) == errno.EPERM, name


@requires_root
def test_supplementary_group_may_create_after_peer_has_granted_it(directories):
    local, peer, _ = directories
    local.stat()
    os.chown(peer, 0, GROUP)
    peer.chmod(0o775)
    assert run_as_user(NOBODY, "mkdir", local / "shot", groups=[GROUP]).returncode == 0
    assert run_as_user(NOBODY, "mkdir", local / "other").returncode != 0


@contextlib.contextmanager
def start_container(local):
    """Mounts "library" and "config" read-only. Yields a function that checks those mounts."""
    (local / "library/textures").mkdir(parents=True)
    (local / "config").touch()
    script = """for path in library config; do mount --bind -o ro $path $path; done
                while read _; do test -w library -o -w config && echo rw || echo ro; done"""
    command = ["unshare", "--mount", "--propagation", "slave", "sh", "-ec", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          cwd=local) as container:
        def check_mounts():
            for _ in range(3):
                print(file=container.stdin, flush=True)
                assert container.stdout.readline() == "ro\n"

        check_mounts()
        yield check_mounts


@requires_root
def test_nested_mounts_survive_peer_changes_and_fence(cluster):
    local, peer, _ = cluster.mounts

    def fence_node():
        with cluster.keep_nodes_paused(0):
            cluster.wait_for_node_state(0, "down", observer_index=1)

    with start_container(local) as check_mounts:
        for change in (lambda: get_errno(os.rmdir, peer / "library"),
                       lambda: os.chown(peer / "library", NOBODY, -1),
                       lambda: (peer / "config").write_text("new"), (peer / "frame").touch,
                       fence_node):
            check_mounts()
            change()
        check_mounts()


@requires_root
@pytest.mark.parametrize("name,flags", [("library", 0), ("config", RENAME_NOREPLACE)])
def test_nested_mount_survives_rename_whose_source_peer_removes(directories, name, flags):
    local, peer, _ = directories
    with start_container(local) as check_mounts:
        for trial in range(200):
            source = f"source{trial}"
            (peer / source).touch()
            calls = [lambda: os.unlink(peer / source),
                     lambda: rename_with_flags(local / source, local / name, flags)]
            _, rename_errno = run_in_parallel(get_errno, calls)
            assert rename_errno in (errno.ENOENT, errno.EEXIST, errno.EISDIR)
        check_mounts()


def test_exclusive_create_is_not_repeated_after_fence(cluster):
    """A peer replaces each new file while the node that is creating the last ones is paused."""
    local, peer, _ = cluster.mounts
    creator_count = 8
    is_finished = threading.Event()

    def create_files(directory):
        errors = []
        while not is_finished.is_set():
            errors.append(get_errno(Path.touch, directory / str(len(errors)), exist_ok=False))
        return set(errors)

    directories = [local / str(index) for index in range(creator_count)]
    for directory in directories:
        directory.mkdir()
    with ThreadPoolExecutor(creator_count) as pool:
        results = pool.map(create_files, directories)
        try:
            wait_until(lambda: all((directory / "3").exists() for directory in directories))
            with cluster.keep_nodes_paused(0):
                is_finished.set()
                for path in list(peer.glob("[0-9]/*")):
                    (peer / "replacement").touch()
                    (peer / "replacement").rename(path)
                time.sleep(4)  # The peer frees an inode 2 s after its last name.
        finally:
            is_finished.set()
        assert set().union(*results) <= {0, errno.EIO, errno.ESTALE}
