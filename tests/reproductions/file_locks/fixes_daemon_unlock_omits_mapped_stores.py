#!/usr/bin/python3
"""VIS-1, P1: an unlock commits the stores through its holder's mappings of other files.

Two nodes increment a counter under a flock on a lock file, the first through a mapping. That node
pauses for longer than its lease just after the unlock.
Trigger: the holder daemonizes after flock(2), so the process that took the lock has exited.
With --main-thread-exit, only its main thread exits. --control does neither.
"""

import os
import sys

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

LOCK = "os.chdir(directory); lock = open('lock', 'r+'); fcntl.flock(lock, fcntl.LOCK_EX)"
UNLOCK = "fcntl.flock(lock, fcntl.LOCK_UN)"
OPEN = "descriptor = os.open('counter', os.O_RDWR)"
SYNC_AND_CLOSE = "os.fsync(descriptor); os.close(descriptor)"
HOLDER_SOURCE = f"""
import threading
def increment_counter():
    time.sleep(0.5)
    {OPEN}; mapping = mmap.mmap(descriptor, 1); mapping[0] += 1
    {UNLOCK}
    os.write(reply_writer, b'U')
    os.read(request_reader, 1)
    try:
        {SYNC_AND_CLOSE}
        os.write(reply_writer, b'1')
    except OSError:
        os.write(reply_writer, b'0')
{LOCK}
if exits_main_thread:
    threading.Thread(target=increment_counter).start()
    ctypes.CDLL(None).pthread_exit(None)
elif not is_control and os.fork():
    os._exit(0)
increment_counter()
"""


def check_increments(cluster):
    for name in ("counter", "lock"):
        (cluster.mounts[0] / name).write_bytes(b"\0")
    request_reader, request_writer = os.pipe()
    reply_reader, reply_writer = os.pipe()
    first = Program(
        directory=cluster.mounts[3],
        request_reader=request_reader,
        reply_writer=reply_writer,
        is_control=IS_CONTROL,
        exits_main_thread="--main-thread-exit" in sys.argv,
    )
    second = Program(directory=cluster.mounts[0])
    first.send_source(HOLDER_SOURCE)
    os.read(reply_reader, 1)
    with cluster.keep_nodes_paused(3):
        second.run_source(f"{LOCK}; {OPEN}; value = os.read(descriptor, 1)[0]")
    os.write(request_writer, b"S")
    expected = 1 + int(os.read(reply_reader, 1))
    second.run_source(f"os.pwrite(descriptor, bytes([value + 1]), 0); {UNLOCK}; {SYNC_AND_CLOSE}")
    value = (cluster.mounts[2] / "counter").read_bytes()[0]
    return Verdict(value >= expected, f"{expected} acknowledged increments", value)


run_case(check_increments, node_count=4)
