#!/usr/bin/python3
"""A fence causes no lost write for programs that use a lock file.

Two programs add a record to a journal: create a lock file with O_EXCL, write at the journal's end,
remove the lock file, and fsync. The first one's node pauses for longer than its lease just after
the removal, and commits the write while the second has the lock, which then overwrites it.
Trigger: a third node removes the first program's lock file.
Control: the first program removes it.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

RECORDS = [b"first  record\n", b"second record\n"]
LOCK_AND_SEEK = """
(directory / "lock").touch(exist_ok=False)
os.lseek(journal, os.fstat(journal).st_size, os.SEEK_SET)
"""
WRITE_RECORD = "os.write(journal, record)\n"
REMOVE_LOCK = "(directory / 'lock').unlink()\n"
CLOSE_JOURNAL = "os.fsync(journal); os.close(journal)"


def check_records(cluster):
    (cluster.mounts[0] / "journal").write_bytes(b"header\n")
    first = Program(directory=cluster.mounts[3], record=RECORDS[0])
    second = Program(directory=cluster.mounts[0], record=RECORDS[1])
    remover = first if IS_CONTROL else Program(directory=cluster.mounts[1])
    for program in (first, second):
        program.run_source("journal = os.open(directory / 'journal', os.O_WRONLY)")
    first.run_source(LOCK_AND_SEEK + WRITE_RECORD)
    remover.run_source(REMOVE_LOCK)
    with cluster.keep_nodes_paused(3):
        second.run_source(LOCK_AND_SEEK)
    results = [
        first.try_source(CLOSE_JOURNAL),
        second.try_source(WRITE_RECORD + REMOVE_LOCK + CLOSE_JOURNAL),
    ]
    expected_records = [record for record, result in zip(RECORDS, results) if not result.error]
    contents = (cluster.mounts[2] / "journal").read_bytes()
    return Verdict(
        all(record in contents for record in expected_records),
        f"the acknowledged records {expected_records}",
        str(contents),
    )


run_case(check_records, 4, "128M", settings={"3:has_disk": False})
