"""A killed node exits even if its main thread waits for the write-back of a file on its mount."""

import contextlib
import ctypes
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import is_process_running, poll_until, wait_until
from posix_support import call_libc, requires_root

pytestmark = requires_root

PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
PTRACE_O_TRACESYSGOOD, PTRACE_O_TRACEEXIT = 0x1, 0x40
PTRACE_EVENT_EXIT = 6
TIMEOUT_SECONDS = 60


def call_ptrace(request, pid, data=0):
    call_libc("ptrace", request, pid, None, ctypes.c_long(data))


def find_mapping(pid, device):
    """Returns the address at which the process maps a file of `device`, or None."""
    device_name = f"{os.major(device):02x}:{os.minor(device):02x}"
    rows = map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines())
    return next((int(row[0].split("-")[0], 16) for row in rows if row[3] == device_name), None)


def list_memory_users(pid):
    """An exiting thread can outlast its use of the memory, while it closes files on the mount."""
    thread_ids = []
    for directory in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if "VmSize" in (directory / "status").read_text():
                thread_ids.append(int(directory.name))
    return thread_ids


def run_until_mapping(pid, device):
    """Runs the traced main thread from one system call to the next. It then stays stopped."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        status = os.waitpid(pid, 0)[1]
        if address := find_mapping(pid, device):
            return address
        signal_number = os.WSTOPSIG(status)
        call_ptrace(PTRACE_SYSCALL, pid,
                    0 if signal_number & 0x7f == signal.SIGTRAP else signal_number)
    pytest.fail(f"process {pid} has mapped no file of its mount in {TIMEOUT_SECONDS} s")


def kill_with_dirty_mapping(pid, mount):
    """Kills the node while it maps its sentinel file, and makes its main thread the last to exit.

    That thread then releases the node's memory, before the kernel sends its death signal.
    """
    device = mount.stat().st_dev
    call_ptrace(PTRACE_SEIZE, pid, PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEEXIT)
    try:
        call_ptrace(PTRACE_INTERRUPT, pid)
        # The node maps the sentinel file after its first writable open.
        writer = subprocess.Popen(["dd", f"of={mount}/frame"], stdin=subprocess.PIPE)
        address = run_until_mapping(pid, device)
        with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            os.pwrite(memory.fileno(), b"\0", address)  # As the node's next direct read would.
        os.kill(pid, signal.SIGKILL)
        assert os.waitpid(pid, 0)[1] >> 16 == PTRACE_EVENT_EXIT
        wait_until(lambda: list_memory_users(pid) == [pid], TIMEOUT_SECONDS)
    finally:
        call_ptrace(PTRACE_DETACH, pid)
    return writer


@pytest.mark.parametrize("crash_timeout_seconds", [0, 600])
def test_watchdog_notices_main_thread_that_cannot_finish_its_exit(create_cluster,
                                                                  crash_timeout_seconds):
    cluster = create_cluster(settings={"crash_timeout_seconds": crash_timeout_seconds})
    pid, [watchdog_pid] = cluster.get_pid(2), cluster.list_watchdogs(2)
    writer = kill_with_dirty_mapping(pid, cluster.mounts[2])
    has_exited = poll_until(lambda: not is_process_running(pid), TIMEOUT_SECONDS)
    if not has_exited:
        with contextlib.suppress(ProcessLookupError):
            os.kill(watchdog_pid, signal.SIGUSR1)  # The death signal, which ends the deadlock.
    assert has_exited
    cluster.start_node(2)
    writer.communicate(timeout=TIMEOUT_SECONDS)
    (cluster.mounts[2] / "next").write_bytes(b"next")
    assert (cluster.mounts[0] / "next").read_bytes() == b"next"
