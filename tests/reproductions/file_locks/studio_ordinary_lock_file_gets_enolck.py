#!/usr/bin/python3
"""Two nodes can hold a shared fcntl lock on an ordinary, empty lock file.

Trigger (no fault): the file is named `render-lock`, and the lock covers its first byte, so the
node treats it as the shared memory of LMDB. With --control, the file is named `render.lock`.
"""

import errno
import fcntl

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case


def check_shared_locks(cluster):
    name = "render.lock" if IS_CONTROL else "render-lock"
    (cluster.mounts[0] / name).touch()
    with open(cluster.mounts[0] / name) as first, open(cluster.mounts[1] / name) as second:
        fcntl.lockf(first, fcntl.LOCK_SH, 1)
        try:
            fcntl.lockf(second, fcntl.LOCK_SH, 1)
            actual = "success"
        except OSError as error:
            actual = errno.errorcode[error.errno]
    return actual != "success", f"expected success from the second shared lock, got {actual}"


run_case(check_shared_locks)
