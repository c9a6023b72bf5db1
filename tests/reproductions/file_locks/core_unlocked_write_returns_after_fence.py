#!/usr/bin/python3
"""VIS-1, VIS-4, P1: a pause causes no wrong answer, and "a lock can guard any file".

Two processes add a record to a journal: flock a lock file, write at the journal's end, unlock, and
fsync. Trigger: the first one's node pauses for longer than its lease, just after the unlock or just
before it. The second takes the lock and finds the journal without the record. The first node
rejoins and commits its write while the second has the lock, which then overwrites it. Every call
of both succeeds. --control pauses for 1 s.
"""

import fcntl
import multiprocessing
import os
import time

import search_path  # noqa: F401
from history_support import run_case, wait_until_healthy

FIRST_RECORD, SECOND_RECORD = b"first  record\n", b"second record\n"


def run_steps(directory, record, connection):
    lock = os.open(directory / "lock", os.O_RDONLY)
    journal = os.open(directory / "journal", os.O_WRONLY)
    steps = {
        "lock": lambda: fcntl.flock(lock, fcntl.LOCK_EX),
        "seek": lambda: os.lseek(journal, os.fstat(journal).st_size, os.SEEK_SET),
        "write": lambda: os.write(journal, record),
        "unlock": lambda: fcntl.flock(lock, fcntl.LOCK_UN),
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


def run_round(cluster, index, is_unlock_stalled, is_control):
    """Returns the acknowledged records that the journal lacks."""
    name = f"round{index}"
    (cluster.mounts[0] / name).mkdir()
    (cluster.mounts[0] / name / "lock").touch()
    (cluster.mounts[0] / name / "journal").write_bytes(b"header\n")
    first = Writer(cluster.mounts[index] / name, FIRST_RECORD)
    second = Writer(cluster.mounts[0] / name, SECOND_RECORD)
    assert second.call_steps("seek")
    assert first.call_steps("lock", "seek", "write")
    if is_unlock_stalled:
        cluster.partition_nodes([index], [peer for peer in range(5) if peer != index])
        first.connection.send(["unlock"])
    else:
        is_first_acknowledged = first.call_steps("unlock")
        cluster.pause_node(index)
    second.connection.send(["lock", "seek"])
    second.connection.poll(1 if is_control else 30)
    if is_unlock_stalled:
        cluster.heal_network()
        is_first_acknowledged = first.connection.recv()
    else:
        cluster.resume_node(index)
    assert second.connection.recv()
    is_first_acknowledged &= first.call_steps("fsync", "close")
    is_second_acknowledged = second.call_steps("write", "unlock", "fsync", "close")
    for writer in (first, second):
        writer.connection.send([])
    contents = (cluster.mounts[2] / name / "journal").read_bytes()
    print(f"{is_unlock_stalled=} {is_first_acknowledged=} {is_second_acknowledged=} {contents=}")
    records = [FIRST_RECORD] * is_first_acknowledged + [SECOND_RECORD] * is_second_acknowledged
    return [record for record in records if record not in contents]


def add_records_across_fence(cluster, is_control):
    lost_records = []
    for index, is_unlock_stalled in [(3, False), (4, True)]:
        wait_until_healthy(cluster)
        time.sleep(1)
        lost_records += run_round(cluster, index, is_unlock_stalled, is_control)
    return lost_records, (
        f"expected each record whose calls all succeeded, got {len(lost_records)} of 4 lost"
    )


run_case(add_records_across_fence, node_count=5, uses_namespaces=True)
