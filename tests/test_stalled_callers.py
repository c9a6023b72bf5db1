"""A call stalls while the cluster is unavailable, and only the caller's death ends it."""

import contextlib
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import is_waiting_for_reply, wait_until

# Writes to an open file; then, after a line of input, runs the statement in argv[2].
CALLER_SOURCE = """
import os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
os.chdir(sys.argv[1])
descriptor = os.open(str(os.getpid()), os.O_CREAT | os.O_WRONLY)
os.write(descriptor, b"frame")
print(flush=True)
input()
exec(sys.argv[2])
"""


def start_caller(directory, statement):
    caller = subprocess.Popen([sys.executable, "-c", CALLER_SOURCE, directory, statement],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert caller.stdout.readline() == b"\n"
    return caller


@contextlib.contextmanager
def stall_caller(cluster, caller):
    """Pauses the peers of node 0 for the duration of the block, and lets `caller` proceed."""
    with cluster.keep_nodes_paused(1, 2):
        caller.stdin.write(b"\n")
        with pytest.raises(subprocess.TimeoutExpired):
            caller.wait(0.5)
        yield


@pytest.mark.parametrize("statement,fatal_signal", [
    ("os.close(descriptor)", signal.SIGKILL),
    ("os.mkdir('shot')", signal.SIGTERM),
])
def test_stalled_caller_can_be_killed(cluster, statement, fatal_signal):
    caller = start_caller(cluster.mounts[0], statement)
    with stall_caller(cluster, caller):
        caller.send_signal(signal.SIGUSR1)  # Consumes the kernel's only FUSE_INTERRUPT.
        caller.send_signal(fatal_signal)
        assert caller.wait(20) == -fatal_signal
    path = cluster.mounts[1] / str(caller.pid)
    wait_until(lambda: path.exists() and path.read_bytes() == b"frame")


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired,
                   reason="the watchdog does not look for killed callers")
def test_caller_can_be_killed_while_its_node_is_down(create_cluster):
    cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    caller = start_caller(cluster.mounts[0], "os.mkdir('shot')")
    reader = (cluster.mounts[0] / str(caller.pid)).open("rb")
    cluster.kill_nodes(0)
    try:
        caller.stdin.write(b"\n")
        wait_until(lambda: is_waiting_for_reply(caller.pid))
        # The kernel withdraws an unread request. The watchdog reads the caller's before this one.
        with contextlib.suppress(OSError):
            reader.close()
        caller.kill()
        caller.wait(2)
    finally:
        cluster.launch_nodes(0)


def test_handled_signal_does_not_fail_stalled_call(cluster):
    caller = start_caller(cluster.mounts[0], "os.mkdir('shot')")
    with stall_caller(cluster, caller):
        caller.send_signal(signal.SIGUSR1)
        with pytest.raises(subprocess.TimeoutExpired):
            caller.wait(1)
    assert caller.wait(60) == 0
    assert (cluster.mounts[1] / "shot").is_dir()


@pytest.mark.parametrize("statement", ["open('frame', 'w')", "os.unlink('frame')"])
def test_killed_caller_does_not_destroy_file_after_stall(cluster, statement):
    caller = start_caller(cluster.mounts[0], statement)
    (cluster.mounts[1] / "frame").write_bytes(b"frame")
    assert (cluster.mounts[0] / "frame").read_bytes() == b"frame"
    with stall_caller(cluster, caller):
        caller.kill()
        assert caller.wait(20) == -signal.SIGKILL
    # This needs the locks that the killed caller requested first.
    (cluster.mounts[0] / "frame").chmod(0o600)
    assert (cluster.mounts[1] / "frame").read_bytes() == b"frame"


@pytest.mark.parametrize("statement,name,exists", [
    ("os.mkdir('new')", "new", False),
    ("os.unlink('old')", "old", True),
    ("os.rename('old', 'new')", "new", False),
    ("os.rename('old', 'new')", "old", True),
])
def test_local_process_does_not_see_uncommitted_name(cluster, statement, name, exists):
    directory = cluster.mounts[0]
    (directory / "old").touch()
    caller = start_caller(directory, statement)
    with ThreadPoolExecutor(2) as pool, stall_caller(cluster, caller):
        probes = [pool.submit(os.path.exists, directory / name),
                  pool.submit(lambda: name in os.listdir(directory))]
        assert all(probe.result() == exists for probe in wait(probes, timeout=1).done)
    assert caller.wait(60) == 0
