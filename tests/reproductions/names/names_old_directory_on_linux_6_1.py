#!/usr/bin/python3
"""On Debian 12's kernel too, an open after a peer's close reads the new file.

Trigger: node 0 has renamed "current" to "archive", and has closed a new "current/frame". Over 1
s later, two processes on node 1 look up "archive" and open "current/frame" at the same time. The
first applies its reply while the request of the second is still unread. A busy core and two
short pauses of node 1 force that order. With --control, the first call returns before the second
one starts. The case runs under scripts/run-on-debian-kernel.sh; --this-kernel runs it directly.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

DURATION = 50
MAX_STALE_COUNT = 4
GUEST_TIMEOUT = 225
BUSY_CORE = max(os.sched_getaffinity(0))


class Caller:
    """A child process that runs `function` after start_call, and exits with its result."""

    def __init__(self, function, priority=None):
        read_end, self.write_end = os.pipe()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                os.read(read_end, 1)
                os._exit(function())
            finally:
                os._exit(0)
        if priority:
            os.sched_setaffinity(self.pid, [BUSY_CORE])
            os.sched_setscheduler(self.pid, os.SCHED_FIFO, os.sched_param(priority))

    def start_call(self):
        os.write(self.write_end, b"1")

    def wait_for_state(self, file_name, pattern):
        """Returns after 0.5 s at the latest."""
        deadline = time.monotonic() + 0.5
        while time.monotonic() < deadline:
            if re.search(pattern, Path(f"/proc/{self.pid}/{file_name}").read_text()):
                return
            time.sleep(0.005)

    def wait_for_result(self):
        return os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])


def occupy_core():
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        pass
    return 0


@contextlib.contextmanager
def keep_reader_paused(cluster):
    cluster.signal_node(1, signal.SIGSTOP)
    try:
        time.sleep(0.02)
        yield
    finally:
        cluster.signal_node(1, signal.SIGCONT)


def run_round(cluster, writer, reader):
    """Returns whether node 1 has read the old file."""
    (writer / "current").mkdir(parents=True)
    (writer / "current/frame").write_text("old")
    os.chdir(reader)
    Path("current/frame").read_text()
    (writer / "current").rename(writer / "archive")
    (writer / "current").mkdir()
    (writer / "current/frame").write_text("new")
    archive_caller = Caller(Path("archive").exists, priority=1)
    busy_caller = Caller(occupy_core, priority=2)
    frame_caller = Caller(lambda: Path("current/frame").read_text() == "old")
    time.sleep(1.2)
    os.stat(".")  # With valid attributes, the first request of each caller is its LOOKUP.
    with keep_reader_paused(cluster):
        archive_caller.start_call()
        archive_caller.wait_for_state("wchan", "request_wait|fuse")
        if not IS_CONTROL:
            busy_caller.start_call()
    archive_caller.wait_for_state("status", "State:\tZ" if IS_CONTROL else "State:\tR")
    os.stat(".")
    with keep_reader_paused(cluster):
        frame_caller.start_call()
        frame_caller.wait_for_state("wchan", "request_wait|fuse")
        os.kill(busy_caller.pid, signal.SIGKILL)
        archive_caller.wait_for_state("status", "State:\t[SZ]")
    archive_caller.wait_for_result()
    return frame_caller.wait_for_result() == 1


def check_replaced_directory(cluster):
    deadline = time.monotonic() + DURATION
    round_count = stale_count = 0
    while time.monotonic() < deadline and stale_count < MAX_STALE_COUNT:
        round_count += 1
        stale_count += run_round(
            cluster, *(mount / str(round_count) for mount in cluster.mounts[:2])
        )
    return stale_count > 0, (
        f"expected the new contents in {round_count} rounds on Linux "
        f"{os.uname().release}, got the old contents in {stale_count}"
    )


def run_in_guest():
    result = subprocess.run(
        [
            "timeout",
            str(GUEST_TIMEOUT),
            "scripts/run-on-debian-kernel.sh",
            sys.executable,
            Path(__file__).resolve(),
            "--this-kernel",
            *sys.argv[1:],
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    lines = [line for line in result.stdout.splitlines() if line.startswith("expected")]
    if not lines:
        print(
            f"{result.stdout}\nexpected a result from the guest, got exit code {result.returncode}"
        )
        sys.exit(2)
    print(lines[-1])
    sys.exit(result.returncode)


if "--this-kernel" in sys.argv:
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {BUSY_CORE})
    run_case(check_replaced_directory, settings={"uses_busy_polling": False})
run_in_guest()
