"""Signals that stop a node."""

import os
import signal
import subprocess
import time

from local_cluster import is_process_running, wait_until
from posix_support import get_errno, write_without_closing


def test_burst_of_sigterm_keeps_unflushed_writes(cluster):
    pid = cluster.get_pid(2)
    process_descriptor = os.pidfd_open(pid)
    # Prolongs each interval in which the signal would have its default action.
    with subprocess.Popen(["strace", f"--attach={pid}", "--output=/dev/null",
                           "--inject=rt_sigaction:delay_exit=50ms"],
                          stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            descriptor = write_without_closing(cluster.mounts[2] / "frame", b"pixels")
            for _ in range(300):
                get_errno(signal.pidfd_send_signal, process_descriptor, signal.SIGTERM)
                time.sleep(0.001)
        finally:
            tracer.terminate()
            os.close(process_descriptor)
    wait_until(lambda: not is_process_running(pid))
    get_errno(os.close, descriptor)
    assert (cluster.mounts[0] / "frame").read_bytes() == b"pixels"
