#!/usr/bin/python3
"""VIS-1, P1: an unlock commits the stores through its holder's mappings of other files.

Two nodes increment a counter under a flock on a lock file, the first through a mapping. That node
pauses for longer than its lease just after the unlock.
Trigger: mprotect(2) has made the mapping read-only before the unlock. --control omits that.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

LOCK = "os.chdir(directory); lock = open('lock'); fcntl.flock(lock, fcntl.LOCK_EX)"
UNLOCK = "fcntl.flock(lock, fcntl.LOCK_UN)"
OPEN = "descriptor = os.open('counter', os.O_RDWR)"
PROTECT_MAPPING = """
address = ctypes.byref(ctypes.c_char.from_buffer(mapping))
assert ctypes.CDLL(None).mprotect(address, ctypes.c_size_t(1), mmap.PROT_READ) == 0
"""
SYNC_AND_CLOSE = "os.fsync(descriptor); os.close(descriptor)"


def check_increments(cluster):
    for name in ("counter", "lock"):
        (cluster.mounts[0] / name).write_bytes(b"\0")
    first, second = (Program(directory=cluster.mounts[index]) for index in (3, 0))
    first.run_source(LOCK)
    first.run_source(f"{OPEN}; mapping = mmap.mmap(descriptor, 1); mapping[0] += 1")
    if not IS_CONTROL:
        first.run_source(PROTECT_MAPPING)
    first.run_source(UNLOCK)
    with cluster.keep_nodes_paused(3):
        second.run_source(f"{LOCK}; {OPEN}; value = os.read(descriptor, 1)[0]")
    expected = 1 if first.try_source(SYNC_AND_CLOSE).error else 2
    second.run_source(f"os.pwrite(descriptor, bytes([value + 1]), 0); {UNLOCK}; {SYNC_AND_CLOSE}")
    value = (cluster.mounts[2] / "counter").read_bytes()[0]
    return Verdict(value >= expected, f"{expected} acknowledged increments", value)


run_case(check_increments, node_count=4)
