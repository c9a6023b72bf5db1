"""A caller that gets no CPU after a reply, and starts its timeouts late, causes no stale read."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from local_cluster import FULL_TIMEOUT_AGE, is_waiting_for_reply, wait_until
from posix_support import requires_root
from starved_caller import StarvedCaller

pytestmark = requires_root

LOOKUP_FUNCTIONS = ("fuse_lookup", "fuse_dentry_revalidate")
MAX_SETUP_COUNT = 20


@contextlib.contextmanager
def starve_lookup(cluster, index, path, seconds, call="os.access({!r}, os.F_OK)"):
    """Node `index` answers a lookup of `path` whose caller then gets no CPU for `seconds`."""
    for _ in range(MAX_SETUP_COUNT):
        with StarvedCaller() as caller:
            # Caches the path to the parent, and uses up the lookups that get no timeout.
            for _ in range(5):
                path.with_name("other").exists()
            # If the parent's attributes expire before the call, the pause stalls a GETATTR instead.
            subprocess.check_output(["stat", "--cached=never", path.parent])
            if caller.start_call(call.format(str(path)), cluster, [index], seconds,
                                 LOOKUP_FUNCTIONS):
                yield caller
                return
    pytest.fail(f"none of {MAX_SETUP_COUNT} callers has stalled in {LOOKUP_FUNCTIONS}")


def describe_path(path):
    return (path.stat().st_ino, path.stat().st_size, path.stat().st_mode) if path.exists() else None


# Name: how node 0 creates the path, and how it then changes it.
CHANGES = {
    "create": (lambda path: None, Path.touch),
    "unlink": (Path.touch, Path.unlink),
    "write": (Path.touch, lambda path: path.write_bytes(b"frame")),
    "rmdir": (Path.mkdir, Path.rmdir),
    "chmod_directory": (Path.mkdir, lambda path: path.chmod(0o700)),
    "rename_directory": (Path.mkdir, lambda path: path.rename(path.with_name("moved"))),
}


@pytest.mark.parametrize("change,is_known_to_kernel,delay", [
    ("create", False, 0.1), ("create", False, 1.4), ("unlink", False, 0.1), ("unlink", True, 1.4),
    ("write", False, 1.4), ("write", True, 1.4), ("rename_directory", True, 0.1),
    ("rmdir", False, 0.1), ("rmdir", True, 1.4), ("chmod_directory", False, 1.4),
    ("chmod_directory", True, 1.4)])
def test_late_caller_caches_nothing_that_peer_has_changed(shared_cluster, directories, change,
                                                          is_known_to_kernel, delay):
    writer, reader, _ = (directory / "frame" for directory in directories)
    create_path, change_path = CHANGES[change]
    create_path(writer)
    if is_known_to_kernel:
        reader.stat()
    time.sleep(FULL_TIMEOUT_AGE)
    with starve_lookup(shared_cluster, 1, reader, delay + 0.4):
        time.sleep(delay)
        change_path(writer)
    assert describe_path(reader) == describe_path(writer)


@pytest.mark.parametrize("change,call", [
    # For a file, access(2) would send a second request, which stalls during the partition.
    ("unlink", "os.open({!r}, os.O_PATH)"), ("rmdir", "os.access({!r}, os.F_OK)")],
    ids=["unlink", "rmdir"])
def test_late_caller_caches_nothing_past_lease(namespace_cluster, change, call):
    create_path, remove_path = CHANGES[change]
    cluster = namespace_cluster
    writer, reader = (cluster.mounts[index] / "frame" for index in (0, 4))
    create_path(writer)
    time.sleep(FULL_TIMEOUT_AGE)
    with starve_lookup(cluster, 4, reader, 6, call) as caller:
        caller.wait_for_reply()  # The node may need a peer for it.
        cluster.partition_nodes([4], range(4))
        remove_path(writer)
        # If the node invalidates the new inode before the call ends, a GETATTR follows and stalls.
        caller.end_starvation(is_early=False)
        with subprocess.Popen(["test", "-e", reader]) as check:
            try:
                wait_until(lambda: check.poll() is not None or is_waiting_for_reply(check.pid))
            finally:
                cluster.heal_network()
            assert check.wait(120) == 1


def test_late_caller_caches_nothing_past_lease_of_paused_node(cluster):
    writer, reader = (cluster.mounts[index] / "frame" for index in (0, 2))
    writer.write_bytes(b"old")
    with open(reader, "rb", buffering=0) as file:
        assert os.pread(file.fileno(), 3, 0) == b"old"
        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as pause:
            with StarvedCaller(f"descriptor = os.open({str(reader)!r}, os.O_PATH)") as caller:
                time.sleep(FULL_TIMEOUT_AGE + 0.2)
                caller.start_call("os.fstat(descriptor)", cluster, [2], 8)
                wait_until(caller.is_runnable, interval=0.001)
                cluster.pause_node(2)
                pause.callback(cluster.resume_node, 2)
                writer.write_bytes(b"new")
                assert caller.is_runnable()
            read = pool.submit(os.pread, file.fileno(), 3, 0)
            wait([read], timeout=1)
        assert read.result() == b"new"


def test_killed_watchdog_is_restarted(cluster):
    def list_watchdogs():
        return cluster.list_watchdogs(0)

    wait_until(list_watchdogs)
    [killed_pid] = list_watchdogs()
    os.kill(killed_pid, signal.SIGKILL)
    # The node needs a watchdog only for a reply with a timeout.
    wait_until(lambda: cluster.mounts[0].exists() and "restarted it" in cluster.read_log(0))
    wait_until(list_watchdogs)
    assert list_watchdogs() != [killed_pid]
