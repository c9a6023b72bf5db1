"""Databases that map a file as shared memory work on one node at a time, and lose no commit."""

import contextlib
import fcntl
import functools
import multiprocessing
import os
import sqlite3
import time

import lmdb
import pytest

from local_cluster import wait_until
from posix_support import run_in_processes

COMMIT_COUNT = 40


def open_database(directory):
    return contextlib.closing(
        sqlite3.connect(directory / "shots.db", timeout=120, isolation_level=None))


def insert_rows(directory, writer, row_count=COMMIT_COUNT):
    with open_database(directory) as database:
        for _ in range(row_count):
            database.execute("insert into frames values (?, randomblob(3000))", (writer,))


def count_rows_by_writer(directory):
    with open_database(directory) as database:
        assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
        return dict(database.execute("select writer, count(*) from frames group by writer"))


@pytest.fixture
def wal_directories(directories):
    with open_database(directories[0]) as database:
        assert database.execute("pragma journal_mode=wal").fetchall() == [("wal",)]
        database.execute("create table frames(writer, pixels)")
    return directories


def test_wal_processes_of_one_node_share_index_while_peer_opens_it(wal_directories):
    local, peer, _ = wal_directories
    writers = [multiprocessing.Process(target=insert_rows, args=(local, index))
               for index in range(3)]
    for writer in writers:
        writer.start()
    while any(writer.is_alive() for writer in writers):
        # SQLite makes these calls before it requests the lock that refuses it.
        with contextlib.suppress(FileNotFoundError), open(peer / "shots.db-shm", "r+b") as file:
            os.fchown(file.fileno(), os.fstat(file.fileno()).st_uid, -1)
        time.sleep(0.002)
    assert [writer.exitcode for writer in writers] == [0] * 3
    assert count_rows_by_writer(peer) == dict.fromkeys(range(3), COMMIT_COUNT)


def test_wal_refuses_second_node_until_first_has_closed(shared_cluster, wal_directories):
    local, peer, _ = wal_directories
    with open_database(local) as database:
        database.execute("insert into frames values (0, '')")
        with pytest.raises(sqlite3.OperationalError, match="locking protocol"):
            insert_rows(peer, 1)
        database.execute("insert into frames values (0, '')")
    wait_until(lambda: "is shared memory that another node is using" in shared_cluster.read_log(1))
    insert_rows(peer, 1)
    assert count_rows_by_writer(local) == {0: 2, 1: COMMIT_COUNT}


def test_wal_keeps_commits_of_nodes_that_take_turns(wal_directories):
    def insert_with_retries(node):
        for _ in range(3):
            while True:
                try:
                    insert_rows(wal_directories[node], node)
                    break
                except sqlite3.OperationalError as error:
                    assert error.sqlite_errorname == "SQLITE_PROTOCOL"

    assert run_in_processes([functools.partial(insert_with_retries, node)
                             for node in range(3)]) == [0] * 3
    assert count_rows_by_writer(wal_directories[0]) == dict.fromkeys(range(3), 3 * COMMIT_COUNT)


def test_wal_commits_of_killed_process_reach_peer(wal_directories):
    def commit_and_exit():
        with open_database(wal_directories[0]) as database:
            database.execute("insert into frames values (0, '')")
            os._exit(0)

    assert run_in_processes([commit_and_exit]) == [0]
    assert count_rows_by_writer(wal_directories[1]) == {0: 1}


@pytest.mark.parametrize("has_subdirectory", [True, False])
def test_lmdb_refuses_second_node_until_first_has_closed(directories, has_subdirectory):
    local, peer, _ = (str(directory / "shots") for directory in directories)
    with lmdb.open(local, subdir=has_subdirectory) as environment:
        with pytest.raises(lmdb.Error, match="No locks available"):
            lmdb.open(peer, subdir=has_subdirectory)
        with environment.begin(write=True) as transaction:
            transaction.put(b"frame", b"1")
    with lmdb.open(peer, subdir=has_subdirectory) as environment, environment.begin() as reader:
        assert reader.get(b"frame") == b"1"


@pytest.mark.parametrize("name,size", [("frame", 1), ("frame-shm", 2)])
def test_other_locks_on_same_byte_stay_shared(directories, name, size):
    with open(directories[0] / name, "w+b") as local, open(directories[1] / name, "r+b") as peer:
        for file in (local, peer):
            fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB, size, 128)
        with pytest.raises(BlockingIOError):
            fcntl.lockf(peer, fcntl.LOCK_EX | fcntl.LOCK_NB, size, 128)
