#!/usr/bin/python3
"""F_GETLK reports the type of the lock that another node holds.

Trigger (no fault): the holder upgrades a read lock to a write lock. With --control, it takes the
write lock directly.
"""

import fcntl
import struct

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case

FLOCK = struct.Struct("hhqqi4x")
TYPE_NAMES = {fcntl.F_RDLCK: "F_RDLCK", fcntl.F_WRLCK: "F_WRLCK", fcntl.F_UNLCK: "F_UNLCK"}


def check_lock_type(cluster):
    with (
        open(cluster.mounts[0] / "table", "w+") as holder,
        open(cluster.mounts[1] / "table", "r+") as peer,
    ):
        if not IS_CONTROL:
            fcntl.lockf(holder, fcntl.LOCK_SH)
        fcntl.lockf(holder, fcntl.LOCK_EX)
        reply = fcntl.fcntl(peer, fcntl.F_GETLK, FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    actual = TYPE_NAMES[FLOCK.unpack(reply)[0]]
    return actual != "F_WRLCK", f"expected F_WRLCK, got {actual}"


run_case(check_lock_type, 3)
