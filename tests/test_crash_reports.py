"""No job learns of its node's crash before the peers know which files have lost writes."""

import concurrent.futures
import contextlib
import os
import select
import signal
import time
from pathlib import Path

import pytest

from local_cluster import is_waiting_for_reply, list_descendants, poll_until, wait_until
from remote_interpreter import RemoteInterpreter
from test_lost_writes import (check_errno, check_no_new_name, expect_wrong_errno, list_lost_paths,
                              list_paths)

CONFIRMATION_TIMEOUT = 5  # Of the watchdog, in seconds.


@pytest.fixture
def cluster(create_cluster, monkeypatch):
    """No delay of a test ends the mount."""
    monkeypatch.setenv("WUTONG_LOG", "info")  # For the watchdog's messages.
    return create_cluster(settings={"crash_timeout_seconds": 600})


@contextlib.contextmanager
def crash_and_pause_reporter(cluster):
    """Kills node 2, and pauses its `wutong-exit` once the peers have listed the file `partial`."""
    [reporter_pid] = [pid for pid in list_descendants(cluster.get_pid(2))
                      if Path(f"/proc/{pid}/comm").read_text() == "wutong-exit\n"]
    cluster.kill_nodes(2)
    wait_until(lambda: "the node has crashed" in cluster.read_log(2))
    wait_until(lambda: list_paths(cluster.mounts[0]) == {"/partial"})
    os.kill(reporter_pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(reporter_pid, signal.SIGCONT)


def check_call_awaits_report(cluster, function, *arguments):
    """Calls `function` after a crash, while the report is delayed. Returns its result."""
    peer = cluster.mounts[0]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with crash_and_pause_reporter(cluster):
            deadline = time.monotonic() + CONFIRMATION_TIMEOUT
            call = executor.submit(function, *arguments)
            is_done = concurrent.futures.wait([call], timeout=1).done
            assert not is_done or time.monotonic() >= deadline
        result = call.result()
    if time.monotonic() >= deadline:  # The watchdog may have stopped waiting.
        wait_until(lambda: list_lost_paths(peer) == {"/partial"})
    check_no_new_name(peer / "partial")
    return result


def test_peer_cannot_rename_before_report_of_failed_write(cluster):
    with RemoteInterpreter(cluster.mounts[2] / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head') and os.fsync(file)") == "None"
        assert check_call_awaits_report(
            cluster, writer.evaluate_expression, "file.write(b'tail')") == "ENOTCONN"
        cluster.start_node(2)


@expect_wrong_errno("the watchdog waits for its report only for 5 s")
def test_peer_cannot_rename_before_late_report(cluster):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head') and os.fsync(file)") == "None"
        try:
            with crash_and_pause_reporter(cluster):
                assert writer.evaluate_expression("file.write(b'tail')") == "ENOTCONN"
                check_no_new_name(peer / "partial")
        finally:
            cluster.start_node(2)


def test_mount_does_not_end_before_report_of_new_file(cluster):
    """A peer's read has committed the write, so the crash itself drops nothing."""
    with RemoteInterpreter(cluster.mounts[2] / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head')") == "4"
        assert (cluster.mounts[0] / "partial").read_bytes() == b"head"
        check_call_awaits_report(cluster, cluster.stop_node, 2)


@pytest.mark.parametrize("starts_node", [False, True])
def test_held_write_fails_without_confirmation(cluster, starts_node):
    """The node's next process fails it, or else the watchdog after its timeout."""
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head') and os.fsync(file)") == "None"
        with crash_and_pause_reporter(cluster):
            writer.send_expression("file.write(bytes(500_000))")
            if starts_node:
                wait_until(lambda: is_waiting_for_reply(writer.process.pid)
                           or select.select([writer.process.stdout], [], [], 0)[0], interval=0.005)
                cluster.start_node(2)
            result = writer.read_result()
            assert result == "ENOTCONN" or (starts_node and result == "EIO")
            if result == "EIO":
                check_no_new_name(peer / "partial")
        if not starts_node:
            cluster.start_node(2)
    check_no_new_name(mount / "partial")
    assert (peer / "partial").read_bytes() == b"head"


def test_crash_marks_hundreds_of_new_files(cluster):
    """The duplicate's close commits each write, so the crash itself drops nothing."""
    peer, _, mount = cluster.mounts
    file_count = 600
    with RemoteInterpreter(mount / "tile", "wb") as writer:
        assert writer.evaluate_expression(
            f"len(files := [open(f'{{path}}{{index}}', 'wb', 0) for index in range({file_count})])"
        ) == str(file_count)
        assert writer.evaluate_expression(
            "any(tile.write(b'head') and os.close(os.dup(tile.fileno())) for tile in files)"
        ) == "False"
        cluster.kill_nodes(2)
        cluster.stop_node(2)
    wait_until(lambda: len(list_lost_paths(peer)) == file_count + 1)
    check_no_new_name(peer / f"tile{file_count - 1}")


@pytest.mark.parametrize("writes_after_chmod", [
    True, pytest.param(False, marks=expect_wrong_errno(
        "the watchdog cannot tell a peer's chmod from its rewrite"))])
def test_crash_marks_new_file_whose_mode_a_peer_has_changed(cluster, writes_after_chmod):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head')") == "4"
        os.chmod(peer / "partial", 0o600)
        if writes_after_chmod:
            assert writer.evaluate_expression("file.write(b'body')") == "4"
        (peer / "partial").read_bytes()  # Commits the writes, so the crash itself drops nothing.
        cluster.kill_nodes(2)
        cluster.stop_node(2)
        assert writer.evaluate_expression("file.write(b'tail')") == "ENOTCONN"
    check_no_new_name(peer / "partial")


@expect_wrong_errno("no request tells an empty lock file from a frame before its first write")
def test_stop_leaves_directory_of_open_empty_lock_file_usable(cluster):
    peer, _, mount = cluster.mounts
    (peer / "staging").mkdir()
    with RemoteInterpreter(mount / "staging/lock", "wb"):
        cluster.stop_node(2)
    poll_until(lambda: list_lost_paths(peer), timeout=30)
    check_errno(0, os.rename, peer / "staging", peer / "shot")
