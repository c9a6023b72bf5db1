#!/usr/bin/python3
"""The removal of a lock file commits no write from before a rename has replaced that file.

Two processes add a record to a journal: create a lock file with O_EXCL, write at the journal's end,
refresh the lock file by renaming a new one over it, unlink it, and fsync.
Trigger: the refresh. The first one's node is paused and fenced just after the unlink. The second
takes the lock and finds the journal without the record. The first node rejoins and commits its
write, which the second then overwrites. Every call of both succeeds.
Control: the same pause without the refresh.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

RECORDS = b"first  record\n", b"second record\n"
LOCK = "lock.touch(exist_ok=False); os.lseek(journal, os.fstat(journal).st_size, os.SEEK_SET)"
REFRESH = "lock.with_suffix('.new').write_text(str(time.time())); os.rename(f'{lock}.new', lock)"
CLOSE = "os.fsync(journal); os.close(journal)"


def check_records(cluster):
    (cluster.mounts[0] / "journal").write_bytes(b"header\n")
    first, second = [
        Program(lock=cluster.mounts[index] / "lock", record=record)
        for index, record in zip((3, 0), RECORDS)
    ]
    for writer in (first, second):
        writer.run_source("journal = os.open(lock.with_name('journal'), os.O_WRONLY)")
    first.run_source(LOCK)
    first.run_source("os.write(journal, record)")
    if not IS_CONTROL:
        first.run_source(REFRESH)
    first.run_source("lock.unlink()")
    with cluster.keep_nodes_paused(3):
        second.run_source(LOCK)
    records = [] if first.try_source(CLOSE).error else [RECORDS[0]]
    second.run_source(f"os.write(journal, record); lock.unlink(); {CLOSE}")
    records.append(RECORDS[1])
    contents = (cluster.mounts[2] / "journal").read_bytes()
    return Verdict(
        all(record in contents for record in records),
        f"the acknowledged records {records}",
        contents,
    )


run_case(check_records, 4)
