"""A process that gets no CPU between a node's reply and the end of its system call."""

import fcntl
import os
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import is_waiting_for_reply, wait_until

SETUP_SOURCE = """
import os, sys, time
os.sched_setaffinity(0, [int(sys.argv[1])])
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(int(sys.argv[2])))
"""
CALLER_SOURCE = SETUP_SOURCE + """
exec(sys.argv[3])
print(flush=True)
exec(input())
"""
HOG_SOURCE = SETUP_SOURCE + """
print(flush=True)
deadline = float(input()) + time.monotonic()
print(flush=True)
while time.monotonic() < deadline:
    pass
os._exit(0)
"""


def find_quiet_core():
    """A hog on a core that handles a disk's interrupts would also stall the nodes' flushes."""
    header, *rows = map(str.split, Path("/proc/interrupts").read_text().splitlines())
    device_rows = [row for row in rows if row[0].removesuffix(":").isdigit()]
    spare_cores = os.environ.get("SPARE_CORES")  # scripts/test.sh runs no node on these.
    cores = map(int, spare_cores.split(",")) if spare_cores else os.sched_getaffinity(0)
    return min(sorted(cores, reverse=True), key=lambda core: sum(
        int(row[1 + header.index(f"CPU{core}")]) for row in device_rows))


def start_pinned_process(source, core, priority, *arguments):
    process = subprocess.Popen([sys.executable, "-c", source, str(core), str(priority), *arguments],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    process.stdout.readline()
    return process


class StarvedCaller:
    """Runs the statement `setup` at once. Needs root. Leaving the block waits for the call."""

    def __init__(self, setup=""):
        self.output = b""  # The standard output of the call, once the block is left.
        self._is_killed = False
        self._lock_file = open(__file__)  # Parallel tests would starve each other's callers.
        fcntl.flock(self._lock_file, fcntl.LOCK_EX)
        core = find_quiet_core()
        self._caller = start_pinned_process(CALLER_SOURCE, core, 1, setup)
        self._hog = start_pinned_process(HOG_SOURCE, core, 2)

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_):
        with self._lock_file:
            self._hog.communicate(timeout=60)
            self.output = self._caller.communicate(timeout=60)[0]
        assert exception_type or self._is_killed or self._caller.returncode == 0

    def is_runnable(self):
        """Whether the caller has been answered, and has not finished."""
        return "\nState:\tR" in Path(f"/proc/{self._caller.pid}/status").read_text()

    def start_call(self, statement, cluster, paused_nodes, seconds, kernel_functions=()):
        """Starves the caller for `seconds` from the first request that `paused_nodes` stall.

        If that request comes from none of `kernel_functions`, kills the caller and returns False.
        """
        with cluster.keep_nodes_paused(*paused_nodes):
            self._caller.stdin.write(f"{statement}\n".encode())
            time.sleep(0.05)  # For the earlier requests of the same call.
            wait_until(lambda: is_waiting_for_reply(self._caller.pid))
            stack = Path(f"/proc/{self._caller.pid}/stack").read_text()
            if kernel_functions and not any(name in stack for name in kernel_functions):
                self._is_killed = True
                self._caller.kill()
                self._hog.kill()
                return False
            self._hog.stdin.write(f"{seconds}\n".encode())
            self._hog.stdout.readline()
        return True

    def wait_for_reply(self):
        wait_until(lambda: self._hog.poll() is not None or self.is_runnable(), interval=0.001)

    def end_starvation(self, is_early=True):
        """Returns when the caller has exited, or waits for another reply."""
        if is_early:
            self._hog.kill()
        self._hog.wait(60)
        wait_until(lambda: self._caller.poll() is not None
                   or is_waiting_for_reply(self._caller.pid))
