#!/usr/bin/python3
"""File locks exclude across nodes, and an unlock publishes the node's writes.

Trigger: programs on two nodes have one TDB database (Samba's library: a shared mapping with
fcntl locks) open, and store different keys, one program after the other. There is no fault.
Needs the Debian package python3-tdb.
Control: both programs run on one node.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

OPEN_DATABASE = "database = tdb.open(str(path), flags=os.O_CREAT | os.O_RDWR)\n"


def check_commits(cluster):
    *writers, reader = (
        Program(path=cluster.mounts[index] / "jobs.tdb") for index in (0, 0 if IS_CONTROL else 1, 2)
    )
    for program in (*writers, reader):
        program.run_source("import tdb")
    writers[0].run_source(OPEN_DATABASE + "database.store(b'first', b'done'); database.close()")
    for writer in writers:
        print(f"open: {writer.try_source(OPEN_DATABASE, 20)}")
    stored_keys = set()
    for number in range(10):
        key = b"job%d" % number
        if not writers[number % 2].try_source(f"database.store({key}, b'done')", 8).error:
            stored_keys.add(key)
    for writer in writers:
        print(f"close: {writer.try_source('database.close()', 10)}")
        writer.kill_process()
    reader.run_source(OPEN_DATABASE)
    keys = set(reader.run_source("list(database.keys())"))
    return Verdict(stored_keys <= keys, f"{len(stored_keys)} stored keys", len(stored_keys & keys))


run_case(check_commits)
