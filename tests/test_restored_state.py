"""A restart, a crash and a rejoin keep or rebuild the state that protects open files."""

import contextlib
import errno
import fcntl
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from local_cluster import LAST_RELEASE, WUTONG, wait_until
from posix_support import get_errno, requires_release, run_command
from remote_interpreter import RemoteInterpreter


@pytest.fixture
def cluster(create_cluster):
    """No delay of a test ends the mount."""
    return create_cluster(settings={"crash_timeout_seconds": 600})


def evaluate_steps(interpreter, *expressions):
    for expression in expressions:
        assert interpreter.evaluate_expression(f"({expression}, None)[1]") == "None", expression


def wait_for_fence(cluster):
    wait_until(lambda: cluster.get_node_statuses()[2]["state"] == "down")


def is_next_program_ready(cluster):
    try:
        return cluster.is_node_ready(2)
    except (FileNotFoundError, ConnectionRefusedError):
        return False


@contextlib.contextmanager
def keep_node_between_programs(cluster, directory):
    program = directory / "stopping-wutong"
    program.write_text(
        f'#!/bin/sh\n[ "$1" != continue-node ] || kill -STOP $$\nexec {WUTONG} "$@"\n')
    program.chmod(0o755)
    pid = cluster.get_pid(2)
    request = {"command": "restart", "program": str(program),
               "config": str(cluster.get_config_path(2))}
    assert "error" not in cluster.send_admin_request(2, json.dumps(request).encode())
    wait_until(lambda: "T (stopped)" in Path(f"/proc/{pid}/status").read_text())
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: is_next_program_ready(cluster), interval=0.005)


@pytest.mark.parametrize("splits_range", [False, True])
def test_store_under_record_lock_is_merged_after_restart(cluster, splits_range):
    peer, _, local = (mount / "table" for mount in cluster.mounts)
    peer.write_bytes(b"." * 4096)
    with RemoteInterpreter(local) as mapper:
        evaluate_steps(mapper, "mapping := mmap.mmap(file.fileno(), 0)",
                       "fcntl.lockf(file, fcntl.LOCK_EX, 100, 0)")
        if splits_range:
            evaluate_steps(mapper, "fcntl.lockf(file, fcntl.LOCK_EX, 3996, 100)")
        cluster.restart_node(2)
        if splits_range:
            evaluate_steps(mapper, "fcntl.lockf(file, fcntl.LOCK_UN, 3996, 100)")
        evaluate_steps(mapper, "mapping.write(b'local')")
        with peer.open("r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX, 100, 100)
            os.pwrite(file.fileno(), b"peer", 100)
        evaluate_steps(mapper, "fcntl.lockf(file, fcntl.LOCK_UN, 100, 0)", "mapping.flush()")
    assert peer.read_bytes() == (b"local".ljust(100, b".") + b"peer").ljust(4096, b".")


def test_reader_without_lock_survives_restart_and_crash(cluster):
    path = cluster.mounts[2] / "asset"
    path.write_bytes(b"asset")
    with RemoteInterpreter(path, "rb") as reader, RemoteInterpreter(path, "rb") as holder:
        evaluate_steps(holder, "fcntl.flock(file, fcntl.LOCK_SH)")
        cluster.restart_node(2)
        cluster.kill_nodes(2)
        cluster.start_node(2)
        assert reader.evaluate_expression("file.read()") == "b'asset'"
        assert holder.evaluate_expression("file.read()") == "EIO"


@pytest.mark.parametrize("event", ["restart", "fence"])
def test_program_does_not_start_while_earlier_writer_has_it_open(cluster, event):
    peer, _, local = (mount / "renderer" for mount in cluster.mounts)
    with RemoteInterpreter(local, "wb") as writer:
        evaluate_steps(writer, "file.write(open('/bin/true', 'rb').read())", "os.fsync(file)")
        if event == "restart":
            cluster.restart_node(2)
        else:
            with cluster.keep_nodes_paused(2):
                wait_for_fence(cluster)
            # The new incarnation has announced the descriptor when it answers a lock query.
            evaluate_steps(writer, "fcntl.fcntl(file, fcntl.F_GETLK, bytes(32))")
        peer.chmod(0o755)
        assert get_errno(run_command, peer) == errno.ETXTBSY
        evaluate_steps(writer, "file.close()")
    run_command(peer)


def test_rejoined_writer_does_not_change_program_that_started_during_fence(cluster):
    peer, _, local = (mount / "renderer" for mount in cluster.mounts)
    with RemoteInterpreter(local, "wb") as writer:
        evaluate_steps(writer, f"file.write(open('{shutil.which('cat')}', 'rb').read())",
                       "os.fsync(file)")
        with cluster.keep_nodes_paused(2):
            wait_for_fence(cluster)
            peer.chmod(0o755)
            process = subprocess.Popen([peer], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with process:
            for change in ("file.truncate(0)", "os.pwrite(file.fileno(), b'new', 0)",
                           "os.posix_fallocate(file.fileno(), 0, 1 << 20)"):
                assert writer.evaluate_expression(change) == "ETXTBSY"
            assert process.communicate(b"frame", timeout=60)[0] == b"frame"
        evaluate_steps(writer, "file.truncate(0)", "file.close()")
    assert peer.read_bytes() == b""


def check_release_of_lock_name(cluster, interrupt_node):
    path = cluster.mounts[2] / "counter"
    path.touch()
    with RemoteInterpreter("/dev/null") as holder:
        evaluate_steps(holder, f"open('{path}.lock', 'x').close()")
        interrupt_node()
        evaluate_steps(holder, f"file := open('{path}', 'r+b', 0)", "file.write(b'1')",
                       f"os.unlink('{path}.lock')")
        cluster.kill_nodes(2)
    assert (cluster.mounts[0] / "counter").read_bytes() == b"1"


@pytest.mark.parametrize("events", ["crash", "stop", "restart crash restart stop"])
def test_removal_of_earlier_lock_name_commits_guarded_write(cluster, events):
    def interrupt_node():
        for event in events.split():
            if event == "restart":
                cluster.restart_node(2)
                continue
            (cluster.kill_nodes if event == "crash" else cluster.stop_node)(2)
            cluster.start_node(2)

    check_release_of_lock_name(cluster, interrupt_node)


@requires_release(LAST_RELEASE)
@pytest.mark.parametrize("event", ["restart", "crash", "rollback"])
def test_lock_name_survives_change_of_release(create_cluster, monkeypatch, event):
    with monkeypatch.context() as patch:
        patch.setattr("local_cluster.WUTONG", LAST_RELEASE)
        cluster = create_cluster(settings={"crash_timeout_seconds": 600})
    if event == "rollback":
        cluster.restart_node(2)

    def interrupt_node():
        if event == "crash":
            cluster.kill_nodes(2)
            cluster.start_node(2)
        cluster.restart_node(2, LAST_RELEASE if event == "rollback" else WUTONG)

    check_release_of_lock_name(cluster, interrupt_node)


def test_mapping_waits_during_restart(cluster, local_directory):
    peer, _, local = (mount / "texture" for mount in cluster.mounts)
    peer.write_bytes(b"old")
    with RemoteInterpreter(local, "rb") as reader:
        evaluate_steps(reader, "mapping := mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)",
                       "mapping[:]")
        with keep_node_between_programs(cluster, local_directory):
            with peer.open("r+b") as file:
                file.write(b"new")
            reader.send_expression("mapping[:]")
            assert reader.read_result(timeout=0.2) is None
        assert reader.read_result() == "b'new'"


@pytest.mark.parametrize("event", ["restart", "crash"])
def test_sendfile_reaches_size_that_peer_has_set_meanwhile(cluster, local_directory, event):
    peer, _, local = (mount / "log" for mount in cluster.mounts)
    peer.write_bytes(b"old")
    with RemoteInterpreter(local, "rb") as reader:
        if event == "restart":
            with keep_node_between_programs(cluster, local_directory), peer.open("ab") as file:
                file.write(b"more")
        else:
            cluster.kill_nodes(2)
            with peer.open("ab") as file:
                file.write(b"more")
            cluster.start_node(2)
        copy = "os.sendfile(os.memfd_create('copy'), file.fileno(), 3, 100)"
        assert reader.evaluate_expression(copy) == "4"
