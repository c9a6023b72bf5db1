#!/usr/bin/python3
"""Berkeley DB with DB_RECOVER opens an environment that another node uses, and commits are lost.

Trigger (no fault): programs on two nodes open one environment with DB_RECOVER, and commit
different keys in turn. Needs the Debian package python3-bsddb3.
Control: both programs run on one node, where the recovery makes the first one's commits fail.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

OPEN_DATABASE = """
from bsddb3 import db
environment = db.DBEnv()
environment.open(str(mount), db.DB_CREATE | db.DB_INIT_TXN | db.DB_INIT_LOCK | db.DB_INIT_LOG |
                 db.DB_INIT_MPOOL | db.DB_RECOVER)
database = db.DB(environment)
database.open('jobs.db', db.DB_BTREE, db.DB_CREATE | db.DB_AUTO_COMMIT)
"""
CLOSE_DATABASE = "database.close(); environment.close()"


def check_commits(cluster):
    first, second, reader = [
        Program(mount=cluster.mounts[index]) for index in (0, 0 if IS_CONTROL else 1, 2)
    ]
    first.run_source(OPEN_DATABASE)
    print(f"open by the second program: {second.try_source(OPEN_DATABASE, 40)}")
    committed_keys = set()
    for number in range(10):
        key = b"job%d" % number
        result = (first, second)[number % 2].try_source(f"database.put({key}, b'done')", 8)
        if result.error:
            print(f"commit of {key}: {result.error}")
        else:
            committed_keys.add(key)
    for writer in (first, second):
        print(f"close: {writer.try_source(CLOSE_DATABASE, 10)}")
        writer.kill_process()
    assert committed_keys, "committed_keys is empty"
    result = reader.try_source(OPEN_DATABASE)
    keys = set() if result.error else set(reader.run_source("database.keys()"))
    return Verdict(
        committed_keys <= keys,
        f"{len(committed_keys)} committed keys",
        result.error or len(committed_keys & keys),
    )


run_case(check_commits)
