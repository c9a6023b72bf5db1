#!/usr/bin/python3
"""SQLite with its rollback journal works from several nodes.

Trigger: a program on node 2 with synchronous=OFF is in a transaction when the node is paused and
fenced. A peer with the default settings commits. Node 2 resumes, and its program's next UPDATE
creates a -journal file with old pages. The next reader takes that for a hot journal, and undoes
the commits.
Control: the program on node 2 ends its transaction before the pause.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

CONNECT = "database = sqlite3.connect(path, isolation_level=None)"
INSERT = "database.execute('INSERT INTO jobs VALUES(?, 0)', ['peer']).rowcount"
COMMIT_COUNT = 20


def check_commits(cluster):
    peer, reader, writer = (Program(path=mount / "jobs.db") for mount in cluster.mounts)
    writer.run_source(
        CONNECT
        + """
database.executescript('''
    PRAGMA synchronous=OFF; CREATE TABLE jobs(owner, state); INSERT INTO jobs VALUES('writer', 0);
    BEGIN IMMEDIATE; SELECT * FROM jobs;''')"""
    )
    if IS_CONTROL:
        writer.run_source("database.commit()")
    commit_count = 0
    with cluster.keep_nodes_paused(2):
        wait_for_fence(cluster, 2)
        peer.run_source(CONNECT)
        while commit_count < COMMIT_COUNT and not peer.try_source(INSERT, 30).error:
            commit_count += 1
    update = writer.try_source("database.execute('UPDATE jobs SET state = 1').rowcount")
    print(f"UPDATE on the fenced node: {update}")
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
