"""Short tests of what depends on the kernel's version. test_debian_kernel.py repeats them."""

import errno
import fcntl
import functools
import mmap
import multiprocessing
import os
import re
import subprocess

import pytest

import test_databases as databases
import test_exclusive_create as exclusive_create
import test_file_locks as file_locks
import test_file_operations as file_operations
import test_kernel_decisions as decisions
from local_cluster import wait_until
from posix_support import get_errno, run_in_parallel, run_in_processes

KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
ROUND_COUNT = 10

wal_directories = databases.wal_directories
test_wal_commits_reach_peer = databases.test_wal_commits_of_killed_process_reach_peer
test_mapping_outlives_descriptor = file_operations.test_mapping_outlives_descriptor_and_name
test_former_owner_cannot_change_open_file = decisions.test_former_owner_cannot_change_open_file
test_exclusive_open_waits_for_record = exclusive_create.test_open_returns_only_after_record


def test_stores_and_writes_of_alternating_nodes_all_survive(directories):
    (directories[0] / "table").write_bytes(bytes(2 * ROUND_COUNT))
    for index in range(ROUND_COUNT):
        with (open(directories[index % 2] / "table", "r+b") as file,
              mmap.mmap(file.fileno(), 0) as mapping):
            assert mapping[:2 * index] == b"mw" * index
            mapping[2 * index] = ord("m")
            os.pwrite(file.fileno(), b"w", 2 * index + 1)
    assert (directories[2] / "table").read_bytes() == b"mw" * ROUND_COUNT


def test_wal_keeps_commits_of_two_processes(wal_directories):
    assert run_in_processes([
        functools.partial(databases.insert_rows, wal_directories[0], writer, ROUND_COUNT)
        for writer in range(2)]) == [0, 0]
    assert databases.count_rows_by_writer(wal_directories[1]) == {0: ROUND_COUNT, 1: ROUND_COUNT}


def test_flock_is_free_when_close_returns(directories):
    for index in range(ROUND_COUNT):
        with open(directories[index % 2] / "data.h5", "ab", buffering=0) as file:
            assert get_errno(file_locks.try_lock, file, "flock") == 0
            file.write(b"x")


def test_appends_are_contiguous_if_fcntl_has_set_append_flag(directories):
    records = [letter * 999 + b"\n" for letter in (b"a", b"b")]
    record_count = 60
    barrier = multiprocessing.Barrier(2, timeout=60)

    def append_records(directory, record):
        with open(directory / "log", "r+b", buffering=0) as file:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
            barrier.wait()
            for _ in range(record_count):
                assert file.write(record) == len(record)

    (directories[2] / "log").touch()
    assert run_in_processes([functools.partial(append_records, directory, record)
                             for directory, record in zip(directories, records)]) == [0, 0]
    lines = (directories[2] / "log").read_bytes().splitlines(keepends=True)
    assert sorted(lines) == sorted(records * record_count)


def test_racing_renames_have_one_winner(directories):
    for _ in range(ROUND_COUNT):
        (directories[0] / "todo").touch()
        errors = run_in_parallel(lambda root: get_errno(os.rename, root / "todo", root / "running"),
                                 directories)
        assert errors.count(0) == 1


def test_exec_flushes_inherited_descriptor(directories):
    """The child waits for that flush inside execve, where it blocks readers of its /proc files."""
    with open(directories[0] / "log", "wb", buffering=0) as log:
        for index in range(ROUND_COUNT):
            log.write(b"x")
            subprocess.run(["true"], cwd=directories[0], close_fds=False, check=True)
            assert (directories[1] / "log").read_bytes() == b"x" * (index + 1)


def test_working_directory_follows_move_by_peer(directories, monkeypatch):
    local, peer, _ = directories
    (local / "old/work").mkdir(parents=True)
    with monkeypatch.context() as patch:
        patch.chdir(local / "old/work")
        (peer / "old/work").rename(peer / "work")
        wait_until(lambda: os.getcwd() == str(local / "work"))


@pytest.mark.xfail(KERNEL_VERSION < (6, 6), raises=OSError, strict=True,
                   reason="fuse_file_mmap gives ENODEV for FOPEN_DIRECT_IO")
def test_append_descriptor_can_be_mapped(directories):
    (directories[0] / "log").write_bytes(b"line")
    try:
        with open(directories[0] / "log", "a+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            assert mapping[:] == b"line"
    except OSError as error:
        assert error.errno == errno.ENODEV
        raise


def test_append_descriptor_reads_mapped_store(directories):
    path = directories[0] / "table"
    path.write_bytes(b"old")
    with (path.open("a+b") as reader, path.open("r+b") as file,
          mmap.mmap(file.fileno(), 0) as mapping):
        mapping[:] = b"new"
        assert os.pread(reader.fileno(), 3, 0) == b"new"
