#!/usr/bin/python3
"""An rmdir that fails with ENOTEMPTY changes nothing, so getcwd works in that directory.

Trigger (no fault, no race): the caller has just called stat on an unrelated directory that a peer
has moved. With --control, the peer does not move it.
"""

import errno
import os
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case


def check_working_directory(cluster):
    local, peer = cluster.mounts[:2]
    for name in ("shot/frames", "job", "done"):
        (peer / name).mkdir(parents=True)
    descriptor = os.open(local / "shot", os.O_RDONLY)
    (local / "job").stat()
    if not IS_CONTROL:
        (peer / "job").rename(peer / "done/job")
    time.sleep(1.5)
    (local / ("job" if IS_CONTROL else "done/job")).stat()
    try:
        (local / "shot").rmdir()
    except OSError as error:
        assert error.errno == errno.ENOTEMPTY
    os.fchdir(descriptor)
    time.sleep(3)
    try:
        path = os.getcwd()
    except OSError as error:
        path = f"{error!r} in {os.readlink('/proc/self/cwd')}"
    return path != str(local / "shot"), f"expected {local / 'shot'} from getcwd, got {path}"


run_case(check_working_directory, 3, timeout=60)
