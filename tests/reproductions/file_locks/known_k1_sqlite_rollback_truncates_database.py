#!/usr/bin/python3
"""SQLite with its default settings works from several nodes.

Trigger: node 2 is paused until it is fenced, and resumes, while its program is in a transaction
that is larger than SQLite's cache. A peer then commits. The first program's ROLLBACK truncates
the database to its old size, through the descriptor that has lost its lock.
Control: the program on node 2 rolls back before the pause.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

CONNECT = "database = sqlite3.connect(path, isolation_level=None)"
INSERT = "database.execute('INSERT INTO jobs VALUES(?, zeroblob(3000))', ['peer']).rowcount"
COMMIT_COUNT = 20


def check_commits(cluster):
    peer, reader, writer = (Program(path=mount / "jobs.db") for mount in cluster.mounts)
    writer.run_source(
        CONNECT
        + """
database.executescript('CREATE TABLE jobs(owner, payload); BEGIN')
database.executemany('INSERT INTO jobs VALUES(?, zeroblob(1000))', zip(range(4000)))"""
    )
    if IS_CONTROL:
        writer.run_source("database.rollback()")
    with cluster.keep_nodes_paused(2):
        wait_for_fence(cluster, 2)
    cluster.wait_for_recovery(60)
    peer.run_source(CONNECT)
    commit_count = 0
    while commit_count < COMMIT_COUNT and not peer.try_source(INSERT, 30).error:
        commit_count += 1
    print(
        f"ROLLBACK on the fenced node: {writer.try_source('database.rollback(); database.close()')}"
    )
    writer.kill_process()
    reader.run_source(CONNECT)
    result = reader.try_source(
        "database.execute('SELECT count(*) FROM jobs WHERE owner = ?', ['peer']).fetchone()[0]"
    )
    return Verdict(
        not result.error and result.value >= commit_count,
        f"{commit_count} committed rows of the peer",
        result.error or result.value,
    )


run_case(check_commits)
