#!/usr/bin/python3
"""VIS-1, P1: a pause loses no update that is made under a lock name from link(2).

Two processes increment a counter: link the lock name, read, write, unlink it, fsync and close. The
first one's node pauses for longer than its lease just after the unlink. Trigger: the lock name is
a link to the counter itself, as with `ln counter counter.lock`. --control links another file.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

LOCK_AND_READ = (
    "os.chdir(directory); descriptor = os.open('counter', os.O_RDWR);"
    "os.link(source, 'counter.lock'); value = os.pread(descriptor, 1, 0)[0]"
)
WRITE_AND_UNLOCK = "os.pwrite(descriptor, bytes([value + 1]), 0); os.unlink('counter.lock')"
SYNC_AND_CLOSE = "os.fsync(descriptor); os.close(descriptor)"


def check_increments(cluster):
    for name in ("counter", "other"):
        (cluster.mounts[0] / name).write_bytes(b"\0")
    first, second = (
        Program(directory=cluster.mounts[index], source="other" if IS_CONTROL else "counter")
        for index in (3, 0)
    )
    first.run_source(f"{LOCK_AND_READ}; {WRITE_AND_UNLOCK}")
    with cluster.keep_nodes_paused(3):
        second.run_source(LOCK_AND_READ)
    expected = 1 if first.try_source(SYNC_AND_CLOSE).error else 2
    second.run_source(f"{WRITE_AND_UNLOCK}; {SYNC_AND_CLOSE}")
    value = (cluster.mounts[2] / "counter").read_bytes()[0]
    return Verdict(value >= expected, f"{expected} acknowledged increments", value)


run_case(check_increments, node_count=4)
