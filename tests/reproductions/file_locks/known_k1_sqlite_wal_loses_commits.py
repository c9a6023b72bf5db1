#!/usr/bin/python3
"""SQLite in WAL mode loses no commit, with any number of processes on one node.

Trigger: node 2 is paused until it is fenced, and resumes, while a program on it is in a
transaction. A second program on node 2 then gets the write lock and commits. The first program's
COMMIT overwrites those frames of the -wal file.
Control: no pause; the second program is refused with "database is locked".
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

CONNECT = "database = sqlite3.connect(path, isolation_level=None)"
INSERT = "database.execute('INSERT INTO jobs VALUES(?, 0)', ['second']).rowcount"
COMMIT_COUNT = 20


def check_commits(cluster):
    first, second = (Program(path=cluster.mounts[2] / "jobs.db") for _ in range(2))
    first.run_source(
        CONNECT
        + """
database.executescript('''
    PRAGMA journal_mode=WAL; CREATE TABLE jobs(owner, payload);
    BEGIN IMMEDIATE; INSERT INTO jobs VALUES('first', randomblob(40000));''')"""
    )
    if not IS_CONTROL:
        with cluster.keep_nodes_paused(2):
            wait_for_fence(cluster, 2)
        cluster.wait_for_recovery(60)
    second.run_source(CONNECT)
    commit_count = 0
    while commit_count < COMMIT_COUNT and not second.try_source(INSERT, 30).error:
        commit_count += 1
    print(f"COMMIT of the first program: {first.try_source('database.commit()')}")
    for program in (first, second):
        program.try_source("database.close()")
        program.kill_process()
    reader = Program(path=cluster.mounts[0] / "jobs.db")
    reader.run_source(CONNECT)
    result = reader.try_source(
        "database.execute('SELECT count(*) FROM jobs WHERE owner = ?', ['second']).fetchone()[0]"
    )
    return Verdict(
        not result.error and result.value >= commit_count,
        f"{commit_count} committed rows of the second program",
        result.error or result.value,
    )


run_case(check_commits)
