#!/usr/bin/python3
"""A SQLite writer whose node was fenced leaves a hot rollback journal of stale pages. The next
reader replays it, which silently undoes the transactions that a peer has committed meanwhile.

Trigger: a process on node 2 has run BEGIN EXCLUSIVE and a query. Its node is paused until it is
fenced. Node 0 commits COMMIT_COUNT transactions, and node 1 reads them. Node 2 resumes, and its
process runs INSERT and COMMIT, which may fail with any error. Node 1 then counts the rows of
node 0. With --control, the process on node 2 runs ROLLBACK instead.
"""

import contextlib
import multiprocessing
import sqlite3

import search_path  # noqa: F401

from history_support import run_case, wait_until_fenced, wait_until_healthy

COMMIT_COUNT = 20


def open_database(mount):
    return contextlib.closing(sqlite3.connect(mount / "jobs.db", isolation_level=None, timeout=30))


def run_transaction(mount, began_event, resumed_event, is_control):
    try:
        with open_database(mount) as database:
            database.execute("BEGIN EXCLUSIVE")
            database.execute("SELECT count(*) FROM frames").fetchall()
            began_event.set()
            resumed_event.wait()
            if not is_control:
                database.execute("INSERT INTO frames VALUES (2)")
            database.execute("ROLLBACK" if is_control else "COMMIT")
    except sqlite3.Error as error:
        print(f"the transaction on node 2 failed: {error}")


def count_peer_rows(mount):
    try:
        with open_database(mount) as database:
            return database.execute("SELECT count(*) FROM frames WHERE node = 0").fetchone()[0]
    except sqlite3.DatabaseError as error:
        return repr(error)


def commit_during_pause(cluster, is_control):
    with open_database(cluster.mounts[0]) as database:
        database.execute("CREATE TABLE frames (node)")
    began_event, resumed_event = multiprocessing.Event(), multiprocessing.Event()
    writer = multiprocessing.Process(
        target=run_transaction, args=(cluster.mounts[2], began_event, resumed_event, is_control)
    )
    writer.start()
    assert began_event.wait(30)
    with cluster.keep_nodes_paused(2):
        wait_until_fenced(cluster, 2, observer_index=0)
        with open_database(cluster.mounts[0]) as database:
            for _ in range(COMMIT_COUNT):
                database.execute("INSERT INTO frames VALUES (0)")
        assert count_peer_rows(cluster.mounts[1]) == COMMIT_COUNT
    wait_until_healthy(cluster)
    resumed_event.set()
    writer.join()
    row_count = count_peer_rows(cluster.mounts[1])
    return row_count != COMMIT_COUNT, (
        f"expected the {COMMIT_COUNT} rows that node 0 has committed, got {row_count}"
    )


run_case(commit_during_pause)
