"""Crashes, pauses and overload of real node processes. See docs/promises.md."""

import contextlib
import errno
import json
import os
import resource
import signal
import subprocess
import sys
import time

import pytest

from background_load import repeat_in_background
from campaign.faults import inject_fault
from campaign.recorded_load import RecordedLoad
from local_cluster import (FULL_TIMEOUT_AGE, is_process_running, is_waiting_for_reply,
                           publish_files, run_wutong, verify_files, wait_until)
from posix_support import requires_root, write_without_closing


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_failure_under_load_causes_no_error_elsewhere(create_cluster, kind):
    cluster = create_cluster(4)
    load = RecordedLoad(cluster)
    with load.run_clients():
        for is_controller in (True, False):
            time.sleep(1)
            index = cluster.get_active_controller() if is_controller else 3
            with load.record_fault(kind, [index]):
                inject_fault(cluster, kind, [index], seconds=5)
    assert load.check_results(), load.failure_summary


def test_busy_processors_cause_no_eviction(create_cluster):
    cluster = create_cluster(4)
    load = RecordedLoad(cluster, clients_per_node=1)
    source = "import time\nend = time.monotonic() + 8\nwhile time.monotonic() < end: pass"
    with load.run_clients():
        # In their own sessions, because the kernel may share the processors out by session.
        hogs = [subprocess.Popen([sys.executable, "-c", source], start_new_session=True)
                for _ in range(2 * len(os.sched_getaffinity(0)))]
        assert [hog.wait() for hog in hogs] == [0] * len(hogs)
    assert [cluster.get_metrics(index)["node_incarnations_total"] for index in range(4)] == [1] * 4
    assert load.check_results(), load.failure_summary


def test_restart_after_crash_restores_mount_and_lists_interrupted_file(cluster):
    mount = cluster.mounts[2]
    files = publish_files(mount, "frame")
    (mount / "shot").mkdir()
    descriptor = write_without_closing(mount / "shot/interrupted", b"first half")
    os.fsync(descriptor)
    os.write(descriptor, b", second half")
    (mount / "later").mkdir()  # Makes the earlier log records durable.
    cluster.kill_nodes(2)
    with pytest.raises(OSError) as failure:
        os.listdir(mount)
    assert failure.value.errno == errno.ENOTCONN

    cluster.start_node(2)
    verify_files(mount, files | {"shot/interrupted": b"first half"})
    with pytest.raises(OSError):
        os.close(descriptor)
    cluster.wait_for_recovery()
    [failed_node] = json.loads(run_wutong("interrupted", mount, "--json", "--clear").stdout)
    assert failed_node["node"] == "node2"
    assert [file["path"] for file in failed_node["files"]] == ["/shot/interrupted"]
    assert failed_node["files"][0]["has_lost_writes"]
    run_wutong("interrupted", "--release", mount / "shot/interrupted")
    assert json.loads(run_wutong("interrupted", cluster.mounts[0], "--json").stdout) == []


def test_interrupted_escapes_name_that_is_not_utf8(cluster):
    mount = cluster.mounts[2]
    descriptor = os.open(bytes(mount) + b"/frame\xff", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first half")
    (mount / "later").mkdir()  # Makes the earlier log records durable.
    cluster.kill_nodes(2)
    with pytest.raises(OSError):
        os.close(descriptor)
    cluster.start_node(2)
    cluster.wait_for_recovery()
    [failed_node] = json.loads(run_wutong("interrupted", mount, "--json").stdout)
    assert [file["path"] for file in failed_node["files"]] == [r"/frame\xff"]
    assert r'"/frame\xff"' in run_wutong("interrupted", mount).stdout


@pytest.mark.parametrize("state", ["stalled", "paused", "killed"])
def test_unmount_returns_and_releases_callers(cluster, state):
    mount = cluster.mounts[0]
    for index in (1, 2):
        cluster.pause_node(index)
    with subprocess.Popen(["mkdir", mount / "shot"]) as caller:
        wait_until(lambda: is_waiting_for_reply(caller.pid))
        if state == "paused":
            cluster.pause_node(0)
        elif state == "killed":
            cluster.kill_nodes(0)
        try:
            result = run_wutong("umount", mount, timeout=60, check=False)
            # A node that still has its buffers cannot confirm that they are durable.
            assert result.returncode == (0 if state == "killed" else 1)
            assert state == "killed" or "may not be durable" in result.stderr
            assert caller.wait(60) != 0
        finally:
            cluster.stop()
    assert os.listdir(mount) == []


def pause_with_blocked_notifier(cluster, index):
    pid = cluster.get_pid(index)

    def is_notifier_blocked():
        for thread in os.scandir(f"/proc/{pid}/task"):
            # A thread can exit after the listing.
            with (contextlib.suppress(FileNotFoundError, ProcessLookupError),
                  open(f"{thread.path}/stat") as stat):
                if "(fuse-notifier) D" in stat.read():
                    return True
        return False

    deadline = time.monotonic() + 60
    while True:
        assert time.monotonic() < deadline, "no notification blocked"
        if not is_notifier_blocked():
            continue
        cluster.pause_node(index)
        time.sleep(0.05)
        if is_notifier_blocked():
            return
        cluster.resume_node(index)


def test_killed_node_exits_while_it_invalidates_names_under_load(create_cluster):
    """A notification waits for a directory's kernel lock, which a request to its node holds."""
    source = """if True:
        import contextlib, os, sys, time
        for index in range(10**9):
            with contextlib.suppress(FileNotFoundError, FileExistsError):
                if sys.argv[2] == "reader":
                    os.stat(f"{sys.argv[1]}/absent{index % 5000}")
                else:
                    time.sleep(0.3)
                    os.mkdir(f"{sys.argv[1]}/{os.getpid()}.{index}")"""
    cluster = create_cluster(4, settings={"3:has_disk": False})
    directories = [mount / "shot" for mount in cluster.mounts]
    directories[0].mkdir()
    (directories[0] / "frame").touch()
    (directories[3] / "frame").chmod(0o600)  # Node 3 keeps the lock of this inode.
    clients = []

    def start_client(*command):
        clients.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))

    pid = cluster.get_pid(2)
    try:
        for _ in range(4):
            start_client(sys.executable, "-c", source, directories[2], "reader")
        assert not (directories[2] / "first").exists()
        time.sleep(FULL_TIMEOUT_AGE)
        with cluster.keep_nodes_paused(3):
            # This lookup holds the directory's kernel lock until node 3 is fenced.
            start_client("stat", directories[2] / "frame")
            wait_until(lambda: is_waiting_for_reply(clients[-1].pid))
            start_client(sys.executable, "-c", source, directories[0], "writer")
            pause_with_blocked_notifier(cluster, 2)
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_process_running(pid), timeout=20)
        assert all(client.wait(20) != 0 for client in clients[:-1])
    finally:
        for client in clients:
            client.kill()


@pytest.mark.parametrize("signal_number, kills_watchdog", [
    (signal.SIGKILL, False), (signal.SIGABRT, False),
    pytest.param(signal.SIGKILL, True, marks=requires_root)])
def test_killed_node_exits_while_it_invalidates_pages(cluster, signal_number, kills_watchdog):
    """A notification waits for locked pages, some of whose READ requests are still unread."""
    source = """if True:
        import os, sys, threading
        descriptor = os.open(sys.argv[1], os.O_RDONLY)
        def prefetch_pages():
            while True:
                for offset in range(0, 2 << 20, 1 << 16):
                    for advice in (os.POSIX_FADV_DONTNEED, os.POSIX_FADV_WILLNEED):
                        os.posix_fadvise(descriptor, offset, 4096, advice)
        threading.Thread(target=prefetch_pages).start()
        print(flush=True)
        sys.stdin.read()
        os.posix_fadvise(descriptor, (2 << 20) - 4096, 4096, os.POSIX_FADV_WILLNEED)
        print(flush=True)"""
    contents = os.urandom(2 << 20)
    (cluster.mounts[0] / "scene").write_bytes(contents)

    def overwrite_file(mount):
        with open(mount / "scene", "r+b") as file:
            file.write(contents)

    pid = cluster.get_pid(2)
    resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0))
    with subprocess.Popen([sys.executable, "-c", source, cluster.mounts[2] / "scene"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        try:
            reader.stdout.readline()
            with repeat_in_background(overwrite_file, [cluster.mounts[0]], interval=0.1):
                pause_with_blocked_notifier(cluster, 2)
                reader.stdin.close()  # The reader then requests the last page.
                reader.stdout.readline()
                for killed_pid in (*(cluster.list_watchdogs(2) if kills_watchdog else ()), pid):
                    os.kill(killed_pid, signal_number)
                if signal_number != signal.SIGKILL:
                    cluster.resume_node(2)
            if kills_watchdog:
                cluster.start_node(2)
            wait_until(lambda: not is_process_running(pid), timeout=20)
        finally:
            reader.kill()
            if is_process_running(pid):  # The reader's exit would wait for its FLUSH request.
                subprocess.run(["umount", "--force", "--no-canonicalize", cluster.mounts[2]])
    cluster.start()
    verify_files(cluster.mounts[2], {"scene": contents})
