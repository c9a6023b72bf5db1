#!/usr/bin/python3
"""rename succeeds for a file whose writes a fence has dropped, and replaces a closed file with it.

Trigger: a writer holds flock on its temporary file, its node is paused for 6 s, and the writer
then renames the file over the previous version before it closes it. With --control, there is no
pause.
"""

import fcntl
import os
import signal
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case

OLD_CONTENTS, NEW_CONTENTS = b"old" * 10000, b"new" * 10000


def check_rename(cluster):
    mount = cluster.mounts[3]
    (mount / "frame").write_bytes(OLD_CONTENTS)
    descriptor = os.open(mount / "frame.part", os.O_CREAT | os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    time.sleep(0.5)
    os.write(descriptor, NEW_CONTENTS)
    if not IS_CONTROL:
        cluster.signal_node(3, signal.SIGSTOP)
        time.sleep(6)
        cluster.signal_node(3, signal.SIGCONT)
    outcome, expected = "succeeded", NEW_CONTENTS
    try:
        os.rename(mount / "frame.part", mount / "frame")
    except OSError:
        outcome, expected = "failed", OLD_CONTENTS
    contents = (cluster.mounts[1] / "frame").read_bytes()
    return contents != expected, (
        f"rename {outcome}: expected {len(expected)} bytes of {expected[:3]} in 'frame', "
        f"got {len(contents)} of {contents[:3]}"
    )


run_case(check_rename, 4)
