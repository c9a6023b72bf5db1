"""The mount survives SIGKILL of its node, with working directories and read-only descriptors."""

import contextlib
import errno
import fcntl
import json
import mmap
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from local_cluster import (FULL_TIMEOUT_AGE, NEXT_RELEASE, is_waiting_for_reply, run_wutong,
                           wait_until)
from posix_support import call_libc, get_errno, rename_with_flags, requires_root, run_command
from remote_interpreter import RemoteInterpreter

RENAME_EXCHANGE = 2
WORKLOADS = Path(__file__).with_name("crash_workloads.py")


@pytest.fixture
def cluster(create_cluster):
    """No delay of a test ends the mount."""
    return create_cluster(settings={"crash_timeout_seconds": 600})


def crash_and_start(cluster):
    cluster.kill_nodes(2)
    cluster.start_node(2)


def send_stalling_expression(interpreter, expression):
    interpreter.send_expression(expression)
    wait_until(lambda: is_waiting_for_reply(interpreter.process.pid))


def test_readers_continue_and_see_changes_of_peer(cluster):
    peer, _, mount = cluster.mounts
    (peer / "shot/moved").mkdir(parents=True)
    for name in ("texture", "grown", "shrunk", *map(str, range(3000, 3300))):
        (peer / "shot" / name).write_bytes(name.encode() * 2000)
    with (RemoteInterpreter(mount / "shot/texture", "rb") as reader,
          open(mount / "shot/grown", "rb", buffering=0) as grown,
          open(mount / "shot/shrunk", "rb", buffering=0) as shrunk,
          mmap.mmap(shrunk.fileno(), 0, access=mmap.ACCESS_READ) as mapping,
          os.scandir(mount / "shot") as listing):
        assert reader.evaluate_expression(f"os.chdir('{mount}/shot')") == "None"
        assert reader.evaluate_expression(
            "fcntl.flock(file, fcntl.LOCK_SH) or fcntl.flock(file, fcntl.LOCK_UN)") == "None"
        assert (grown.read(), mapping[:6]) == (b"grown" * 2000, b"shrunk")
        names = {next(listing).name}
        device = mount.stat().st_dev
        cluster.restart_node(2)

        for index, program in enumerate((NEXT_RELEASE, None)):
            time.sleep(FULL_TIMEOUT_AGE)
            for _ in range(3):
                assert get_errno((mount / f"shot/new{index}").stat) == errno.ENOENT
            cluster.kill_nodes(2)
            send_stalling_expression(reader, "file.read(7)")
            (peer / f"shot/new{index}").touch()
            (peer / "shot/shrunk").write_bytes(b"peer %d" % index)
            with open(peer / "shot/grown", "ab") as file:
                file.write(b"more")
            if program:
                run_command(program, "local", "start", cluster.directory, 2)
            else:
                cluster.start_node(2)
            assert (mount / f"shot/new{index}").exists()
            assert mapping[:7] == b"peer %d\0" % index
            assert grown.read() == b"more"
            assert reader.read_result() == "b'texture'"

        assert mount.stat().st_dev == device
        assert reader.evaluate_expression("os.stat('shrunk').st_size") == "6"
        assert names | {entry.name for entry in listing} >= set(map(str, range(3000, 3300)))
        cluster.restart_node(2)
        assert reader.evaluate_expression("file.read(7)") == "b'texture'"
    cluster.check_file_system()


def test_writers_and_lock_holders_fail(cluster):
    peer, _, mount = cluster.mounts
    for name in ("lock", "shared", "mapped"):
        (peer / name).write_bytes(b"old")
    directory = os.open(mount, os.O_RDONLY)
    with (RemoteInterpreter(mount / "frame", "wb") as writer,
          RemoteInterpreter(mount / "mapped") as mapper,
          RemoteInterpreter(mount / "lock", "rb") as holder,
          RemoteInterpreter(mount / "shared", "rb") as sharer,
          RemoteInterpreter(mount / "frame", "rb") as reader):
        assert holder.evaluate_expression("fcntl.flock(file, fcntl.LOCK_EX)") == "None"
        assert sharer.evaluate_expression("fcntl.lockf(file, fcntl.LOCK_SH)") == "None"
        assert writer.evaluate_expression("file.write(b'synced') and os.fsync(file)") == "None"
        assert writer.evaluate_expression("file.write(b'lost')") == "4"
        assert mapper.evaluate_expression(
            "(mapping := mmap.mmap(file.fileno(), 0)).write(b'new')") == "3"
        crash_and_start(cluster)

        assert get_errno(call_libc, "syncfs", directory) == errno.EIO
        assert get_errno(os.fsync, directory) == errno.EIO
        os.close(directory)
        for expression in ("file.write(b'late')", "os.fsync(file)", "file.close()"):
            assert writer.evaluate_expression(expression) == "EIO"
        assert mapper.evaluate_expression("mapping.flush()") == "EIO"
        assert reader.evaluate_expression("os.fsync(file)") == "EIO"
        assert reader.evaluate_expression("file.read(6)") == "b'synced'"
        assert sharer.evaluate_expression("file.read()") == "EIO"
        make_directory = f"os.mkdir('{mount}/new')"
        assert holder.evaluate_expression(make_directory) == "EIO"
        with open(peer / "lock") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert holder.evaluate_expression(
            "file.close() or fcntl.flock(file := open(path), fcntl.LOCK_EX)") == "None"
        assert holder.evaluate_expression(make_directory) == "None"
    failures = json.loads(run_wutong("interrupted", peer, "--json").stdout)
    assert "/frame" in {file["path"] for failure in failures for file in failure["files"]}
    (mount / "mapped").write_bytes(b"rerun")
    assert (peer / "mapped").read_bytes() == b"rerun"


def test_file_gets_no_new_name_until_its_failed_writer_is_closed(cluster):
    peer, _, mount = cluster.mounts
    for name in ("frame", "partial", "texture"):
        (peer / name).write_bytes(b"old")
    with (RemoteInterpreter(mount / "partial", "wb") as writer,
          RemoteInterpreter(mount / "partial", "rb"), RemoteInterpreter(mount / "texture", "rb")):
        assert writer.evaluate_expression("file.write(b'lost')") == "4"
        crash_and_start(cluster)
        for restarts in (False, True):
            if restarts:
                cluster.restart_node(2)
            assert get_errno(os.rename, mount / "partial", mount / "frame") == errno.EIO
            assert get_errno(os.link, mount / "partial", mount / "link") == errno.EIO
            assert get_errno(rename_with_flags, mount / "frame", mount / "partial",
                             RENAME_EXCHANGE) == errno.EIO
        assert (peer / "frame").read_bytes() == b"old"
        (mount / "texture").rename(mount / "moved")
        assert writer.evaluate_expression("file.close()") == "EIO"
        (mount / "partial").write_bytes(b"rerun")
        (mount / "partial").rename(mount / "frame")
    assert (peer / "frame").read_bytes() == b"rerun"


def test_started_reads_are_repeated_and_started_changes_are_not(cluster):
    peer, _, mount = cluster.mounts
    (peer / "texture").write_bytes(b"old")
    with (RemoteInterpreter(mount / "texture", "rb") as mapper,
          RemoteInterpreter(mount / "texture", "rb") as lock_waiter,
          RemoteInterpreter(mount / "texture", "rb") as changer,
          RemoteInterpreter(peer / "texture") as holder):
        assert holder.evaluate_expression("fcntl.flock(file, fcntl.LOCK_EX)") == "None"
        assert mapper.evaluate_expression(
            "len(mapping := mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))") == "3"
        lock_waiter.send_expression("fcntl.flock(file, fcntl.LOCK_SH)")
        wait_until(lambda: cluster.get_metrics(2)["fuse_setlk_requests_total"] > 0)
        assert holder.evaluate_expression("file.write(b'new') and os.fsync(file)") == "None"
        with cluster.keep_nodes_paused(0, 1):
            request_count = cluster.get_metrics(2)["fuse_read_requests_total"]
            mapper.send_expression("mapping[:]")
            wait_until(lambda: cluster.get_metrics(2)["fuse_read_requests_total"] > request_count)
            changer.send_expression("os.fchmod(file.fileno(), 0o600)")
            wait_until(lambda: cluster.get_metrics(2)["fuse_setattr_requests_total"] > 0)
            cluster.kill_nodes(2)
        cluster.start_node(2)
        assert mapper.read_result() == "b'new'"
        assert changer.read_result() == "ECONNABORTED"
        unlock_result = holder.evaluate_expression("fcntl.flock(file, fcntl.LOCK_UN)")
        # On a slow machine, the pause outlasts the lease of the holder's node.
        assert unlock_result == "None" or (unlock_result == "EIO"
                                           and "was fenced" in cluster.read_log(0))
        assert lock_waiter.read_result() == "None"


def test_fsync_reports_lost_write_of_exited_process(cluster):
    path = cluster.mounts[2] / "frame"
    path.write_bytes(b"old")  # Its node would refuse a read-only open of a new file.
    with RemoteInterpreter(path) as writer:
        assert writer.evaluate_expression("file.write(b'lost')") == "4"
        cluster.kill_nodes(2)
    cluster.start_node(2)
    with open(path, "rb") as file:
        assert [get_errno(os.fsync, file) for _ in range(2)] == [errno.EIO, 0]


def test_close_needs_no_cluster(cluster):
    """Each command's child closes the descriptors that it has inherited."""
    with RemoteInterpreter(cluster.mounts[2] / "frame", "wb") as writer:
        cluster.kill_nodes(0, 1, 2)
        assert writer.evaluate_expression("os.close(os.dup(file.fileno()))") == "ENOTCONN"
        cluster.launch_nodes(2)
        assert writer.evaluate_expression("file.close()") == "EIO"


@requires_root
def test_bind_mounts_and_nested_mounts_continue(cluster, tmp_path):
    mount = cluster.mounts[2]
    (mount / "scratch").mkdir()
    run_command("mount", "-t", "tmpfs", "none", mount / "scratch")
    (mount / "scratch/local").touch()
    run_command("mount", "--bind", mount, tmp_path)
    try:
        cluster.kill_nodes(2)
        with subprocess.Popen(["touch", mount / "scratch/waited", tmp_path / "frame"]) as caller:
            cluster.start_node(2)
        assert caller.returncode == 0
        assert sorted(os.listdir(mount / "scratch")) == ["local", "waited"]
    finally:
        run_command("umount", tmp_path, mount / "scratch")
    assert (cluster.mounts[0] / "frame").exists()


@requires_root
def test_calls_fail_if_node_stays_down(create_cluster):
    cluster = create_cluster(settings={"crash_timeout_seconds": 1})
    path = cluster.mounts[2] / "scratch"
    path.mkdir()
    run_command("mount", "-t", "tmpfs", "none", path)
    cluster.kill_nodes(2)
    assert get_errno(os.mkdir, cluster.mounts[2] / "shot") in (errno.ENOTCONN, errno.ECONNABORTED)
    assert not cluster.is_node_running(2)
    cluster.start_node(2)
    wait_until(lambda: cluster.is_node_ready(2))
    assert os.listdir(cluster.mounts[2]) == ["scratch"]
    assert get_errno((path / "frame").touch) == errno.ENOTCONN


@pytest.mark.parametrize("cause", ["stop", "umount", "setting"])
def test_mount_ends_before_its_timeout(cluster, cause):
    with RemoteInterpreter(cluster.mounts[2] / "frame", "wb") as caller:
        cluster.kill_nodes(2)
        send_stalling_expression(caller, "os.fstat(file.fileno())")
        if cause == "stop":
            cluster.stop_node(2)
        elif cause == "umount":
            run_wutong("umount", cluster.mounts[2])
        else:
            config_path = cluster.get_config_path(2)
            config_path.write_text(f"allows_other_users = false\n{config_path.read_text()}")
            cluster.start_node(2)
        assert caller.read_result() in ("ENOTCONN", "ECONNABORTED")
    if cause != "setting":
        cluster.start_node(2)
    (cluster.mounts[2] / "next").touch()


def test_mount_survives_fatal_signal(cluster):
    (cluster.mounts[0] / "texture").write_bytes(b"texture")
    with open(cluster.mounts[2] / "texture", "rb") as file:
        pid = cluster.get_pid(2)
        run_command("prlimit", "--core=0", "--pid", pid)
        call_libc("tgkill", pid, pid, signal.SIGABRT)
        wait_until(lambda: not cluster.is_node_running(2))
        cluster.start_node(2)
        assert file.read() == b"texture"


@pytest.mark.skipif(os.environ.get("WUTONG_FULL_SIZE") != "1", reason="saturates several cores")
def test_workloads_get_no_wrong_answer_while_their_node_crashes(cluster):
    with contextlib.ExitStack() as stack:
        workloads = stack.enter_context(subprocess.Popen(
            [sys.executable, WORKLOADS, cluster.mounts[2], cluster.mounts[0]],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        stack.callback(workloads.kill)
        assert workloads.stdout.readline() == "started\n"
        for _ in range(int(os.environ.get("WUTONG_CRASH_COUNT", "10"))):
            time.sleep(2)
            crash_and_start(cluster)
        report = json.loads(workloads.communicate(timeout=120)[0])
    print(report)
    assert report["violations"] == []
    assert "has ended with the crash" not in cluster.read_log(2)
    cluster.check_file_system()
