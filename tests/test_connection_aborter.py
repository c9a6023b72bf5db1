"""The connection ends when a node and its watchdog are killed together."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import is_process_running, wait_until
from posix_support import get_errno, requires_root

READ_MAPPING = """
import mmap, sys
file = open(sys.argv[1], 'rb')
mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
print(flush=True)
input()
mapping[0]
"""


def kill_aborter(watchdog):
    """Its descriptor 3 is the other end of the pipe that the watchdog has as descriptor 11."""
    pipe = os.readlink(f"/proc/{watchdog}/fd/11")
    assert pipe.startswith("pipe:")
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/{pid}/fd/3") == pipe:
                os.kill(int(pid), signal.SIGKILL)


@requires_root
@pytest.mark.parametrize("kills_aborter", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="fuse_dev_release aborts a connection only with its last descriptor"))])
def test_killed_watchdog_that_waits_for_page_exits(cluster, kills_aborter):
    (cluster.mounts[0] / "asset").write_bytes(b"pixels")
    [watchdog] = cluster.list_watchdogs(2)
    reader = subprocess.Popen([sys.executable, "-c", READ_MAPPING, cluster.mounts[2] / "asset"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    reader.stdout.readline()
    cluster.pause_node(2)
    wait_until(lambda: "State:\tT" in Path(f"/proc/{cluster.get_pid(2)}/status").read_text())
    reader.stdin.write(b"\n")
    wait_until(lambda: b"D" in subprocess.check_output(["ps", "-Lo", "state=", str(watchdog)]))
    if kills_aborter:
        kill_aborter(watchdog)
    os.kill(watchdog, signal.SIGKILL)
    cluster.kill_nodes(2)
    try:
        wait_until(lambda: not is_process_running(watchdog), timeout=10)
    finally:
        if is_process_running(watchdog):
            subprocess.run(["umount", "-cf", cluster.mounts[2]], timeout=60)
    assert reader.wait(20) == -signal.SIGBUS
    assert get_errno(os.listdir, cluster.mounts[2]) == errno.ENOTCONN
