#!/usr/bin/python3
"""VIS-1, P1, posix.md "File locks": a fence drops the uncommitted writes of a lock's holder.

A parent opens a journal, and forks a worker, which takes a flock on a lock file, writes at the
journal's end, unlocks and exits. The parent then calls fsync. Trigger: their node pauses for longer
than its lease just before the worker exits. A peer takes the lock and finds the journal without the
record. The node rejoins and commits the write while the peer has the lock, which then overwrites
it. Every call succeeds. With --no-unlock, the exit releases the lock. --control keeps the worker
alive until the node has rejoined.
"""

import fcntl
import multiprocessing
import os
import sys
import time

import search_path  # noqa: F401
from history_support import run_case, wait_until_healthy

FIRST_RECORD, SECOND_RECORD = b"first  record\n", b"second record\n"


def run_worker(mount, journal, has_written, may_exit):
    lock = os.open(mount / "lock", os.O_RDONLY)
    # This release starts a commit, so the node starts no further one for 1 s.
    fcntl.flock(lock, fcntl.LOCK_EX)
    fcntl.flock(lock, fcntl.LOCK_UN)
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.pwrite(journal, FIRST_RECORD, os.fstat(journal).st_size)
    if "--no-unlock" not in sys.argv:
        fcntl.flock(lock, fcntl.LOCK_UN)
    has_written.set()
    may_exit.wait()


def run_parent(mount, has_written, may_exit):
    journal = os.open(mount / "journal", os.O_WRONLY)
    worker = multiprocessing.Process(target=run_worker,
                                     args=(mount, journal, has_written, may_exit))
    worker.start()
    worker.join()
    assert worker.exitcode == 0
    try:
        os.fsync(journal)
        os.close(journal)
    except OSError as error:
        sys.exit(f"the parent's fsync or close failed with {error!r}")


def add_records_across_fence(cluster, is_control):
    wait_until_healthy(cluster)
    (cluster.mounts[0] / "lock").touch()
    (cluster.mounts[0] / "journal").write_bytes(b"header\n")
    has_written, may_exit = multiprocessing.Event(), multiprocessing.Event()
    parent = multiprocessing.Process(target=run_parent,
                                     args=(cluster.mounts[3], has_written, may_exit))
    parent.start()
    assert has_written.wait(20)
    cluster.pause_node(3)
    if not is_control:
        may_exit.set()
    lock = os.open(cluster.mounts[0] / "lock", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    journal = os.open(cluster.mounts[0] / "journal", os.O_WRONLY)
    end_offset = os.fstat(journal).st_size
    cluster.resume_node(3)
    wait_until_healthy(cluster)
    time.sleep(2)
    may_exit.set()
    parent.join(60)
    os.pwrite(journal, SECOND_RECORD, end_offset)
    os.close(journal)
    os.close(lock)
    records = [FIRST_RECORD] * (parent.exitcode == 0) + [SECOND_RECORD]
    contents = (cluster.mounts[2] / "journal").read_bytes()
    return any(record not in contents for record in records), (
        f"expected the acknowledged records {records}, got {contents}"
    )


run_case(add_records_across_fence, node_count=4)
