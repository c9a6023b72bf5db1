#!/usr/bin/python3
"""VIS-1: a fence does not redo a guarded store after the next holder has read the file.

Two nodes increment a counter under a flock on a writable lock file, the first through a mapping.
That node pauses for longer than its lease just after the release. No process crashes, and an
increment counts only if its fsync and close succeed.
Trigger: the first holder releases the lock by close(2). With --control, it unlocks first.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

LOCK = "os.chdir(directory); lock = open('lock', 'r+'); fcntl.flock(lock, fcntl.LOCK_EX)"
UNLOCK = "fcntl.flock(lock, fcntl.LOCK_UN)"
OPEN = "descriptor = os.open('counter', os.O_RDWR)"
SYNC_AND_CLOSE = "os.fsync(descriptor); os.close(descriptor)"


def check_increments(cluster):
    for name in ("counter", "lock"):
        (cluster.mounts[0] / name).write_bytes(b"\0")
    first = Program(directory=cluster.mounts[3], node_pid=cluster.get_pid(3))
    second = Program(directory=cluster.mounts[0])
    first.run_source(f"import signal; {LOCK}; {OPEN}; mapping = mmap.mmap(descriptor, 1)")
    first.run_source("mapping[0] += 1")
    if IS_CONTROL:
        first.run_source(UNLOCK)
    first.run_source("lock.close(); os.kill(node_pid, signal.SIGSTOP)")
    second.run_source(f"{LOCK}; {OPEN}; value = os.read(descriptor, 1)[0]")
    cluster.resume_node(3)
    error = first.try_source(f"time.sleep(3); {SYNC_AND_CLOSE}").error
    expected = 1 if error else 2
    second.run_source(f"os.pwrite(descriptor, bytes([value + 1]), 0); {UNLOCK}; {SYNC_AND_CLOSE}")
    value = (cluster.mounts[2] / "counter").read_bytes()[0]
    return Verdict(value >= expected, f"{expected} acknowledged increments", f"{value}, {error=}")


run_case(check_increments, node_count=4)
