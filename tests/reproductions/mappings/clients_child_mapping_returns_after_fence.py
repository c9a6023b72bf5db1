#!/usr/bin/python3
"""VIS-1, P1: an unlock commits the mapped stores of a descendant that has opened the file.

Two nodes increment a counter under a flock on a lock file. On the first, the holder's child opens,
maps and changes the counter. That node pauses for longer than its lease just after the unlock.
Trigger: the child's thread that opened the file has exited. --control opens it in the main thread.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

LOCK = "os.chdir(directory); lock = open('lock'); fcntl.flock(lock, fcntl.LOCK_EX)"
UNLOCK = "fcntl.flock(lock, fcntl.LOCK_UN)"
OPEN_IN_MAIN_THREAD = "descriptor = os.open('counter', os.O_RDWR)"
OPEN_IN_OTHER_THREAD = """
import concurrent.futures
with concurrent.futures.ThreadPoolExecutor() as pool:
    descriptor = pool.submit(os.open, 'counter', os.O_RDWR).result()
time.sleep(0.2)
"""
SYNC_AND_CLOSE = "os.fsync(descriptor); os.close(descriptor)"


def check_increments(cluster):
    for name in ("counter", "lock"):
        (cluster.mounts[0] / name).write_bytes(b"\0")
    first, second = (Program(directory=cluster.mounts[index], Program=Program) for index in (3, 0))
    first.run_source(f"os.chdir(directory); child = Program(); {LOCK}")
    for source in (
        OPEN_IN_MAIN_THREAD if IS_CONTROL else OPEN_IN_OTHER_THREAD,
        "mapping = mmap.mmap(descriptor, 1); mapping[0] += 1",
    ):
        first.run_source(f"child.run_source({source!r})")
    first.run_source(UNLOCK)
    with cluster.keep_nodes_paused(3):
        second.run_source(f"{LOCK}; {OPEN_IN_MAIN_THREAD}; value = os.read(descriptor, 1)[0]")
    expected = 1 if first.try_source(f"child.run_source({SYNC_AND_CLOSE!r})").error else 2
    second.run_source(f"os.pwrite(descriptor, bytes([value + 1]), 0); {UNLOCK}; {SYNC_AND_CLOSE}")
    value = (cluster.mounts[2] / "counter").read_bytes()[0]
    return Verdict(value >= expected, f"{expected} acknowledged increments", value)


run_case(check_increments, node_count=4)
