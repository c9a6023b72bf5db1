"""A restart, a crash and a rejoin keep or rebuild the state that protects open files."""

import contextlib
import errno
import fcntl
import functools
import json
import multiprocessing
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from local_cluster import (FULL_TIMEOUT_AGE, LAST_RELEASE, WUTONG, is_process_running,
                           is_waiting_for_reply, poll_until, run_wutong, wait_until)
from posix_support import get_errno, requires_release, run_command, select_size
from remote_interpreter import RemoteInterpreter


@pytest.fixture
def cluster(create_cluster):
    """No delay of a test ends the mount."""
    return create_cluster(settings={"crash_timeout_seconds": 600})


def evaluate_steps(interpreter, *expressions):
    for expression in expressions:
        assert interpreter.evaluate_expression(f"({expression}, None)[1]") == "None", expression


def wait_for_fence(cluster):
    cluster.wait_for_node_state(2, "down")


def is_next_program_ready(cluster, index):
    try:
        return cluster.is_node_ready(index)
    except (OSError, json.JSONDecodeError):
        return False


@contextlib.contextmanager
def keep_node_between_programs(cluster, directory, index=2):
    program = directory / "stopping-wutong"
    program.write_text(f"""#!{sys.executable}
import os, signal, sys
if sys.argv[1] == "continue-node":
    os.kill(os.getpid(), signal.SIGSTOP)
os.execv("{WUTONG}", sys.argv)
""")
    program.chmod(0o755)
    pid = cluster.get_pid(index)
    request = {"command": "restart", "program": str(program),
               "config": str(cluster.get_config_path(index))}
    assert "error" not in cluster.send_admin_request(index, json.dumps(request).encode())
    wait_until(lambda: "T (stopped)" in Path(f"/proc/{pid}/status").read_text())
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: not is_process_running(pid) or is_next_program_ready(cluster, index),
               interval=0.005)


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


def test_stop_during_restart_releases_locks(create_cluster, local_directory):
    cluster = create_cluster(settings={"stop_timeout_seconds": 240})
    peer, _, local = (mount / "lock" for mount in cluster.mounts)
    peer.touch()
    with RemoteInterpreter(local, "rb") as holder, RemoteInterpreter(peer, "rb") as waiter:
        evaluate_steps(holder, "fcntl.flock(file, fcntl.LOCK_EX)")
        with keep_node_between_programs(cluster, local_directory):
            cluster.signal_node(2, signal.SIGTERM)
        wait_until(lambda: not cluster.is_node_running(2))
        waiter.send_expression("fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)")
        assert waiter.read_result(timeout=20) == "None"  # The reservation would last for 30 s.


@pytest.mark.parametrize("event", ["restart", "crash"])
def test_closed_large_file_gets_no_attribute_timeout(cluster, event):
    """The end of such a timeout could make the event loop wait for the file's eviction."""
    peer, _, local = (mount / "cache" for mount in cluster.mounts)
    peer.write_bytes(bytes(8 << 20))
    descriptor = os.open(local, os.O_PATH)
    release_count = cluster.get_metrics(2)["fuse_release_requests_total"]
    local.read_bytes()
    wait_until(lambda: cluster.get_metrics(2)["fuse_release_requests_total"] > release_count)
    time.sleep(FULL_TIMEOUT_AGE)
    if event == "restart":
        cluster.restart_node(2)
    else:
        cluster.kill_nodes(2)
        cluster.start_node(2)
    counts = cluster.measure_counters(2, lambda: [os.fstat(descriptor) for _ in range(100)])
    os.close(descriptor)
    assert counts["fuse_getattr_requests_total"] >= 100


@pytest.mark.parametrize("event", ["restart", "crash", "crash without map"])
def test_mount_ends_if_cluster_was_restored_meanwhile(create_cluster, local_directory, event):
    cluster = create_cluster(4, settings={"crash_timeout_seconds": 600, "3:has_disk": False,
                                          "stop_timeout_seconds": 1})
    servers = (0, 1, 2)
    cluster.stop_node(3)
    cluster.kill_nodes(*servers)
    for index in servers:
        cluster.back_up_node(index)
    cluster.start()
    (cluster.mounts[3] / "scratch").mkdir()
    with RemoteInterpreter("/dev/null") as job, contextlib.ExitStack() as stack:
        evaluate_steps(job, f"os.chdir('{cluster.mounts[3]}/scratch')")
        if event == "restart":
            stack.enter_context(keep_node_between_programs(cluster, local_directory, 3))
        else:
            cluster.kill_nodes(3)
        if event == "crash without map":
            shutil.rmtree(cluster.get_data_directory(3) / "map")
        cluster.erase_nodes(*servers)
        for index in servers:
            cluster.restore_node(index)
        cluster.launch_nodes(*servers)
        stack.close()
        cluster.start()
        assert job.evaluate_expression("os.listdir()") == "ENOTCONN"
    assert os.listdir(cluster.mounts[3]) == []


@pytest.mark.parametrize("sync_mode", ["r+b", "rb"])
def test_mapping_survives_crash_while_worker_waits_for_another_file(cluster, sync_mode):
    peer, _, mount = cluster.mounts
    for name in ("texture", "cache", "lock"):
        (peer / name).write_bytes(b"old")
    with (RemoteInterpreter(mount / "texture", "rb") as reader,
          RemoteInterpreter(mount / "cache") as writer,
          RemoteInterpreter(mount / "cache", sync_mode) as syncer,
          RemoteInterpreter(mount / "lock", "rb") as holder):
        evaluate_steps(reader, "mapping := mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)")
        evaluate_steps(holder, "fcntl.flock(file, fcntl.LOCK_EX)")
        evaluate_steps(writer, "mapping := mmap.mmap(file.fileno(), 0)", "mapping[:]")
        with (peer / "texture").open("r+b") as file:
            file.write(b"new")
        evaluate_steps(writer, "file.write(b'new')")
        with cluster.keep_nodes_paused(0, 1):
            request_count = cluster.get_metrics(2)["fuse_read_requests_total"]
            reader.send_expression("mapping[:]")
            wait_until(lambda: cluster.get_metrics(2)["fuse_read_requests_total"] > request_count)
            for caller, call in ((syncer, "os.fsync(file)"),
                                 (holder, "fcntl.flock(file, fcntl.LOCK_UN)")):
                caller.send_expression(call)
                poll_until(lambda: is_waiting_for_reply(caller.process.pid), timeout=1)
            cluster.kill_nodes(2)
        cluster.start_node(2)
        assert reader.read_result() == "b'new'"


def publish_until_failure(directory, prefix):
    """Returns the names of the files whose close has succeeded."""
    names = []
    with contextlib.suppress(OSError):
        while True:
            name = f"{prefix}.{len(names)}"
            (directory / name).write_bytes(b"frame")
            names.append(name)
    return names


def test_stop_lists_no_closed_file_as_interrupted(create_cluster):
    cluster = create_cluster(settings={"stop_timeout_seconds": 1800})
    peer, _, mount = cluster.mounts
    closed_paths = set()
    for round_index in range(select_size(4, 25)):
        prefixes = [f"{round_index}.{index}" for index in range(32)]
        with multiprocessing.Pool(len(prefixes)) as pool:
            jobs = pool.map_async(functools.partial(publish_until_failure, mount), prefixes, 1)
            wait_until(lambda: cluster.get_metrics(2)["fuse_flush_requests_total"] > 300)
            cluster.signal_node(2, signal.SIGTERM)
            closed_paths |= {f"/{name}" for names in jobs.get(180) for name in names}
        wait_until(lambda: not cluster.is_node_running(2), timeout=180)
        cluster.start()
    failures = json.loads(run_wutong("interrupted", peer, "--json").stdout)
    assert not {file["path"] for failure in failures for file in failure["files"]} & closed_paths


@pytest.mark.skipif(os.environ.get("WUTONG_FULL_SIZE") != "1", reason="maps 64 GiB")
def test_mount_survives_crash_with_slow_page_drop(create_cluster):
    cluster = create_cluster(settings={"crash_timeout_seconds": 1})
    peer, _, local = (mount / "texture" for mount in cluster.mounts)
    peer.write_bytes(b"texture")
    os.truncate(peer, 256 << 20)
    with RemoteInterpreter(local, "rb") as reader:
        evaluate_steps(reader, "mappings := []", *256 * [
            "mappings.append(mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, "
            "mmap.PROT_READ))"])
        cluster.kill_nodes(2)
        cluster.start_node(2)
        assert reader.evaluate_expression("file.read(7)") == "b'texture'"


COPY_APPENDED_BYTES = "os.sendfile(os.memfd_create('copy'), file.fileno(), 3, 100)"


@pytest.mark.parametrize("change", ["file.seek(3), file.write(b'more'), file.close()",
                                    "os.truncate(path, 7)"], ids=["close", "truncate"])
def test_sendfile_does_not_end_at_old_size_during_restart(cluster, local_directory, change):
    peer, _, local = (mount / "log" for mount in cluster.mounts)
    peer.write_bytes(b"old")
    with RemoteInterpreter(local, "rb") as reader, RemoteInterpreter(peer) as writer:
        with keep_node_between_programs(cluster, local_directory):
            writer.send_expression(f"({change}, None)[-1]")
            wait_until(lambda: (cluster.mounts[1] / "log").stat().st_size == 7)
            assert writer.read_result(timeout=1) is None
        assert writer.read_result() == "None"
        assert reader.evaluate_expression(COPY_APPENDED_BYTES) == "4"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the kernel sends no request at its size")
def test_sendfile_does_not_end_at_old_size_during_fence(cluster):
    peer, _, local = (mount / "log" for mount in cluster.mounts)
    peer.write_bytes(b"old")
    with RemoteInterpreter(local, "rb") as reader, cluster.keep_nodes_paused(2):
        with peer.open("ab") as file:
            file.write(b"more")
        reader.send_expression(COPY_APPENDED_BYTES)
        wait_until(lambda: is_waiting_for_reply(reader.process.pid)
                   or select.select([reader.process.stdout], [], [], 0)[0])
        assert is_waiting_for_reply(reader.process.pid)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a peer treats a restart that is silent for 5 s as failed")
def test_sendfile_does_not_end_at_old_size_during_silent_restart(cluster, local_directory):
    peer, _, local = (mount / "log" for mount in cluster.mounts)
    peer.write_bytes(b"old")
    with (RemoteInterpreter(local, "rb") as reader, RemoteInterpreter(peer, "ab") as writer,
          keep_node_between_programs(cluster, local_directory)):
        writer.send_expression("file.write(b'more'), file.close()")
        writer.read_result()
        reader.send_expression(COPY_APPENDED_BYTES)
        wait_until(lambda: is_waiting_for_reply(reader.process.pid)
                   or select.select([reader.process.stdout], [], [], 0)[0])
        assert is_waiting_for_reply(reader.process.pid)


@pytest.mark.xfail(strict=True, reason="refusing the write-back would drop accepted stores")
def test_mapped_store_does_not_change_program_that_started_during_fence(cluster):
    peer, _, local = (mount / "renderer" for mount in cluster.mounts)
    contents = Path(shutil.which("cat")).read_bytes() + b"old"
    peer.write_bytes(contents)
    with RemoteInterpreter(local) as writer:
        evaluate_steps(writer, "mapping := mmap.mmap(file.fileno(), 0)")
        with cluster.keep_nodes_paused(2):
            wait_for_fence(cluster)
            peer.chmod(0o755)
            process = subprocess.Popen([peer], stdin=subprocess.PIPE)
        with process:
            evaluate_steps(writer, "mapping.seek(-3, os.SEEK_END)")
            writer.evaluate_expression("mapping.write(b'new'), mapping.flush()")
            assert peer.read_bytes() == contents
