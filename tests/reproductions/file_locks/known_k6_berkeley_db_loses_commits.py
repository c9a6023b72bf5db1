#!/usr/bin/python3
"""Data whose fsync has returned is not lost without an error.

Trigger: programs on two nodes open one transactional Berkeley DB environment, and commit
different keys, one program after the other. There is no fault. Needs the Debian package
python3-bsddb3.
Control: both programs run on one node.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

OPEN_DATABASE = """
environment = db.DBEnv()
environment.open(str(mount), db.DB_CREATE | db.DB_INIT_TXN | db.DB_INIT_LOCK | db.DB_INIT_LOG |
                 db.DB_INIT_MPOOL | (db.DB_RECOVER if runs_recovery else 0))
database = db.DB(environment)
database.open('jobs.db', db.DB_BTREE, db.DB_CREATE | db.DB_AUTO_COMMIT)
"""
CLOSE_DATABASE = "database.close(); environment.close()"


def check_commits(cluster):
    writers = [
        Program(mount=cluster.mounts[index], runs_recovery=False)
        for index in (0, 0 if IS_CONTROL else 1)
    ]
    reader = Program(mount=cluster.mounts[2], runs_recovery=True)
    for program in (*writers, reader):
        program.run_source("from bsddb3 import db")
    writers[0].run_source(OPEN_DATABASE + CLOSE_DATABASE)
    writers[0].run_source(OPEN_DATABASE)
    print(f"open by the second program: {writers[1].try_source(OPEN_DATABASE, 40)}")
    committed_keys = set()
    for number in range(10):
        key = b"job%d" % number
        if not (error := writers[number % 2].try_source(f"database.put({key}, b'done')", 8).error):
            committed_keys.add(key)
        else:
            print(f"commit of {key}: {error}")
    for writer in writers:
        print(f"close: {writer.try_source(CLOSE_DATABASE, 10)}")
        writer.kill_process()
    result = reader.try_source(OPEN_DATABASE)
    keys = set() if result.error else set(reader.run_source("database.keys()"))
    return Verdict(
        committed_keys <= keys,
        f"{len(committed_keys)} committed keys",
        result.error or len(committed_keys & keys),
    )


run_case(check_commits)
