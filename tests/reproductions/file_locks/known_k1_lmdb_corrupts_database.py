#!/usr/bin/python3
"""LMDB refuses a second node instead of losing commits.

Trigger: node 2 is paused until it is fenced, and resumes, while its program is in a write
transaction. A peer then commits. The first program's commit overwrites those pages of data.mdb.
Needs the Debian package python3-lmdb.
Control: the program on node 2 commits before the pause.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

OPEN_DATABASE = "import lmdb; environment = lmdb.open(str(path))\n"
BEGIN_TRANSACTION = """
transaction = environment.begin(write=True)
for number in range(30):
    transaction.put(b'writer%d' % number, bytes(3000))
"""
COMMIT_KEY = (
    "with environment.begin(write=True) as transaction: transaction.put(b'peer%d', bytes(3000))"
)
COUNT_KEYS = "sum(key.startswith(b'peer') for key, _ in environment.begin().cursor())"
COMMIT_COUNT = 20


def check_commits(cluster):
    peer, reader, writer = (Program(path=mount / "jobs") for mount in cluster.mounts)
    writer.run_source(OPEN_DATABASE + BEGIN_TRANSACTION)
    if IS_CONTROL:
        writer.run_source("transaction.commit()")
    with cluster.keep_nodes_paused(2):
        wait_for_fence(cluster, 2)
    cluster.wait_for_recovery(60)
    print(f"open on the peer: {peer.try_source(OPEN_DATABASE)}")
    commit_count = 0
    while commit_count < COMMIT_COUNT and not peer.try_source(COMMIT_KEY % commit_count, 10).error:
        commit_count += 1
    if not IS_CONTROL:
        print(f"commit on the fenced node: {writer.try_source('transaction.commit()', 20)}")
    for program in (writer, peer):
        program.try_source("environment.close()", 10)
        program.kill_process()
    result = reader.try_source(OPEN_DATABASE)
    if not result.error:
        result = reader.try_source(COUNT_KEYS)
    return Verdict(
        not result.error and result.value >= commit_count,
        f"{commit_count} committed keys of the peer",
        result.error or result.value,
    )


run_case(check_commits)
