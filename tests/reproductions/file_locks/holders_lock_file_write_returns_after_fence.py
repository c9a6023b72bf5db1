#!/usr/bin/python3
"""VIS-1, VIS-4, P1: a pause causes no wrong answer for programs that use a lock file.

Two processes add a record to a journal: create a lock file with O_EXCL, write at the journal's end,
unlink the lock file, and fsync. Trigger: the first one's node pauses for longer than its lease just
after the unlink. The second takes the lock and finds the journal without the record. The first node
rejoins and commits its write while the second has the lock, which then overwrites it. Every call of
both succeeds. --control pauses for 1 s.
"""

import multiprocessing
import os

import search_path  # noqa: F401
from history_support import run_case, wait_until_healthy

FIRST_RECORD, SECOND_RECORD = b"first  record\n", b"second record\n"


def run_steps(directory, record, connection):
    journal = os.open(directory / "journal", os.O_WRONLY)
    steps = {
        "lock": lambda: (directory / "lock").touch(exist_ok=False),
        "seek": lambda: os.lseek(journal, os.fstat(journal).st_size, os.SEEK_SET),
        "write": lambda: os.write(journal, record),
        "unlock": (directory / "lock").unlink,
        "fsync": lambda: os.fsync(journal),
        "close": lambda: os.close(journal),
    }
    while names := connection.recv():
        try:
            for name in names:
                steps[name]()
            connection.send(True)
        except OSError as error:
            print(f"{record!r}: {name} failed with {error!r}")
            connection.send(False)


class Writer:
    def __init__(self, directory, record):
        self.connection, child = multiprocessing.Pipe()
        multiprocessing.Process(target=run_steps, args=(directory, record, child)).start()

    def call_steps(self, *names):
        self.connection.send(names)
        return self.connection.recv()


def add_records_across_fence(cluster, is_control):
    wait_until_healthy(cluster)
    (cluster.mounts[0] / "journal").write_bytes(b"header\n")
    first = Writer(cluster.mounts[3], FIRST_RECORD)
    second = Writer(cluster.mounts[0], SECOND_RECORD)
    assert second.call_steps("seek")
    assert first.call_steps("lock", "seek", "write", "unlock")
    cluster.pause_node(3)
    second.connection.send(["lock", "seek"])
    second.connection.poll(1 if is_control else 30)
    cluster.resume_node(3)
    assert second.connection.recv()
    records = [FIRST_RECORD] * first.call_steps("fsync", "close")
    records += [SECOND_RECORD] * second.call_steps("write", "unlock", "fsync", "close")
    contents = (cluster.mounts[2] / "journal").read_bytes()
    return any(record not in contents for record in records), (
        f"expected the acknowledged records {records}, got {contents}"
    )


run_case(add_records_across_fence, node_count=4)
