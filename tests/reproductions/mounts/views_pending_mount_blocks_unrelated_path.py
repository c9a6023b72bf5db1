#!/usr/bin/python3
"""Only the path of a lost nested mount fails with ENOTCONN, and `umount` ends that.

Trigger: a peer removes job/tmp, a nested mount's path, while the node is stopped. After the restart
the node renames job to archive, and the peer creates archive/tmp, which never had a mount.
With --control, there is no nested mount.
"""

import os
import signal
import subprocess
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case


def read_unrelated_path(cluster):
    peer, _, local = cluster.mounts
    (local / "job/tmp").mkdir(parents=True)
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "none", local / "job/tmp"], check=True)
    cluster.signal_node(2, signal.SIGTERM)
    while cluster.is_node_running(2):
        time.sleep(0.1)
    (peer / "job/tmp").rmdir()
    time.sleep(0.5)
    cluster.start_node(2)
    while not os.path.exists(local / "job"):
        time.sleep(0.1)
    (local / "job").rename(local / "archive")
    (peer / "archive/tmp").mkdir()
    (peer / "archive/tmp/frame").write_text("frame")
    for _ in range(3):
        try:
            contents = (local / "archive/tmp/frame").read_text()
        except OSError as error:
            contents = repr(error)
            subprocess.run(["umount", local / "archive/tmp"], capture_output=True)
        time.sleep(1.5)
        if contents != "frame":
            break
    return contents != "frame", f"expected 'frame' from archive/tmp/frame, got {contents}"


run_case(read_unrelated_path, 3, timeout=60)
