#!/usr/bin/python3
"""SQLite with its default rollback journal works from several nodes.

Trigger: node 2 is paused until it is fenced, and resumes, while its program is in a transaction.
A program on node 0 then starts a large transaction. The first program's next UPDATE writes into
the peer's -journal file. The peer's ROLLBACK then succeeds, but restores only a part of the
database.
Control: the program on node 2 ends its transaction before the pause.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

CONNECT = "database = sqlite3.connect(path, isolation_level=None)"
ROW_COUNT = 4000


def check_rollback(cluster):
    peer, reader, writer = (Program(path=mount / "jobs.db") for mount in cluster.mounts)
    writer.run_source(
        CONNECT
        + f"""
database.executescript('CREATE TABLE jobs(id INTEGER PRIMARY KEY, state, payload); BEGIN')
database.executemany('INSERT INTO jobs VALUES(?, 0, zeroblob(1000))', zip(range({ROW_COUNT})))
database.commit()
database.execute('BEGIN IMMEDIATE')
database.execute('SELECT * FROM jobs WHERE id < 100').fetchall()
database.execute('UPDATE jobs SET state = 1 WHERE id = 0')"""
    )
    if IS_CONTROL:
        writer.run_source("database.rollback()")
    with cluster.keep_nodes_paused(2):
        wait_for_fence(cluster, 2)
    cluster.wait_for_recovery(60)
    peer.run_source(CONNECT + "; database.execute('BEGIN')")
    update = peer.try_source("database.execute('UPDATE jobs SET state = 1').rowcount", 30)
    print(f"UPDATE on the peer: {update}")
    update = writer.try_source(
        "database.execute('UPDATE jobs SET state = 1 WHERE id < 50').rowcount"
    )
    print(f"UPDATE on the fenced node: {update}")
    print(f"COMMIT on the fenced node: {writer.try_source('database.commit()')}")
    writer.try_source("database.close()")
    print(f"ROLLBACK on the peer: {peer.try_source('database.rollback(); database.close()')}")
    reader.run_source(CONNECT)
    result = reader.try_source(
        "database.execute('SELECT count(*) FROM jobs WHERE state = 0 AND id >= 50').fetchone()[0]"
    )
    return Verdict(
        result.value == ROW_COUNT - 50,
        f"{ROW_COUNT - 50} rows with their committed value",
        result.error or result.value,
    )


run_case(check_rollback)
