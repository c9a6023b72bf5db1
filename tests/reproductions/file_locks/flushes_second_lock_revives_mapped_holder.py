#!/usr/bin/python3
"""A former holder is refused until it unmaps what it mapped through the locked descriptor.

Trigger: a program holds an OFD lock on record 0 through a mapping, whose descriptor it has closed.
Its node is killed and restarted, and a peer locks and updates record 0. The program then locks
record 1 through a new descriptor, and writes record 0 while the peer still holds that lock.
Control: it does not lock record 1. With --flock, it takes a flock instead.
"""

import sys

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

OPEN_FILE = "descriptor = os.open(path, os.O_RDWR)"
LOCK_RECORD = """
import struct
fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 4 * {}, 4, 0))
"""
FLOCK_FILE = "\nfcntl.flock(descriptor, fcntl.LOCK_EX)"
SECOND_LOCK = FLOCK_FILE if "--flock" in sys.argv else LOCK_RECORD.format(1)
MAP_AND_CLOSE = """
ctypes.CDLL(None).mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None)
os.close(descriptor)
"""


def check_refusal(cluster):
    (cluster.mounts[0] / "table").write_bytes(b"old " * 1024)
    holder, peer = (Program(path=cluster.mounts[index] / "table") for index in (3, 0))
    holder.run_source(OPEN_FILE + LOCK_RECORD.format(0) + MAP_AND_CLOSE)
    peer.send_source(OPEN_FILE + LOCK_RECORD.format(0))
    assert peer.read_result(1) is None, "the mapping does not keep the lock"
    cluster.kill_nodes(3)
    cluster.start_node(3)
    assert not peer.read_result().error
    peer.run_source("os.pwrite(descriptor, b'peer', 0); os.fsync(descriptor)")
    holder.run_source(OPEN_FILE + ("" if IS_CONTROL else SECOND_LOCK))
    error = holder.try_source("os.pwrite(descriptor, b'late', 0); os.fsync(descriptor)").error
    record = (cluster.mounts[1] / "table").read_bytes()[:4]
    return Verdict(record == b"peer", "EIO and b'peer'", f"{error or 'no error'} and {record}")


run_case(check_refusal, 4, "128M", settings={"3:has_disk": False})
