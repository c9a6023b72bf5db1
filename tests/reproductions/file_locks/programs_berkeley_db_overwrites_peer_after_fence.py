#!/usr/bin/python3
"""A Berkeley DB program on a fenced node overwrites the commits of the environment's next user.

Trigger: node 0 is paused while its program writes its cache to the database file. After the fence,
a program on node 1 opens the environment, commits 10 keys and closes it. Node 0 then resumes. Needs
the Debian package python3-bsddb3.
Control: the first program is killed before node 0 resumes.
"""

import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

OPEN_DATABASE = """
from bsddb3 import db
environment = db.DBEnv()
environment.open(str(mount), db.DB_CREATE | db.DB_INIT_TXN | db.DB_INIT_LOCK | db.DB_INIT_LOG |
                 db.DB_INIT_MPOOL | db.DB_RECOVER)
database = db.DB(environment)
database.open('jobs.db', db.DB_BTREE, db.DB_CREATE | db.DB_AUTO_COMMIT)
"""
CLOSE_DATABASE = "environment.txn_checkpoint(); database.close(); environment.close()"


def check_commits(cluster):
    first, second, reader = [Program(mount=mount) for mount in cluster.mounts]
    first.run_source(OPEN_DATABASE)
    first.run_source("database.sync(); database.put(b'first', b'done')")
    with cluster.keep_nodes_paused(0):
        first.send_source("database.sync()")
        wait_for_fence(cluster, 0, observer_index=1)
        second.run_source(OPEN_DATABASE)
        committed_keys = {b"second%d" % number for number in range(10)}
        second.run_source(f"for key in {committed_keys}: database.put(key, b'done')")
        second.run_source(CLOSE_DATABASE)
        if IS_CONTROL:
            first.kill_process()
    print(f"sync on the fenced node: {first.read_result(30)}")
    print(f"close on the fenced node: {first.try_source(CLOSE_DATABASE, 10)}")
    first.kill_process()
    time.sleep(3)
    result = reader.try_source(OPEN_DATABASE)
    keys = set() if result.error else set(reader.run_source("database.keys()"))
    return Verdict(
        committed_keys <= keys,
        f"{len(committed_keys)} keys of node 1",
        result.error or len(committed_keys & keys),
    )


run_case(check_commits)
