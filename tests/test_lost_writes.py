"""A file whose accepted writes were dropped gets no new name, fails an fsync, and is listed."""

import contextlib
import errno
import json
import os
import shutil
import signal
import sqlite3
import time

import pytest

from local_cluster import (list_descendants, poll_until, run_wutong, wait_for_watchdog_start,
                           wait_until)
from namespace_cluster import NamespaceCluster
from posix_support import get_errno
from remote_interpreter import RemoteInterpreter

MAP_FILE = "len(mapping := mmap.mmap(file.fileno(), 0))"


@pytest.fixture
def cluster(create_cluster):
    """No delay of a test ends the mount."""
    return create_cluster(settings={"crash_timeout_seconds": 600})


def crash_and_start(cluster):
    cluster.kill_nodes(2)
    cluster.start_node(2)


def cut_power(cluster):
    """Kills node 2 together with its watchdog."""
    pid = cluster.get_pid(2)
    cluster.pause_node(2)
    for victim in (*list_descendants(pid), pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(victim, signal.SIGKILL)


def sync_file(path, flags=os.O_RDONLY):
    """Returns the errno of an fsync through a new descriptor."""
    descriptor = os.open(path, flags)
    try:
        return get_errno(os.fsync, descriptor)
    finally:
        os.close(descriptor)


def list_paths(mount):
    failures = json.loads(run_wutong("interrupted", mount, "--json").stdout)
    return {file["path"] for failure in failures for file in failure["files"]}


def list_lost_paths(mount, *options):
    failures = json.loads(run_wutong("interrupted", mount, "--json", *options).stdout)
    return {file["path"] for failure in failures for file in failure["files"]
            if file["has_lost_writes"]}


class WrongErrnoError(Exception):
    """The only failure that the tests of open bugs expect."""


def expect_wrong_errno(reason):
    return pytest.mark.xfail(strict=True, raises=WrongErrnoError, reason=reason)


def check_errno(expected_errno, function, *arguments):
    if (actual_errno := get_errno(function, *arguments)) != expected_errno:
        raise WrongErrnoError(f"{function.__name__}{arguments} gave errno {actual_errno}, "
                              f"expected {expected_errno}")


def check_no_new_name(path):
    check_errno(errno.EIO, os.rename, path, path.with_name("frame"))
    check_errno(errno.EIO, os.link, path, path.with_name("link"))


def lose_write(cluster, name):
    """Appends to an existing file until a crash precedes the commit, which starts after 2 s."""
    while True:
        (cluster.mounts[0] / name).write_bytes(b"old")
        with RemoteInterpreter(cluster.mounts[2] / name, "ab") as writer:
            assert writer.evaluate_expression("file.write(b'new')") == "3"
            crash_and_start(cluster)
            assert writer.evaluate_expression("file.close()") == "EIO"
        if (cluster.mounts[0] / name).read_bytes() == b"old":
            return


def test_loss_outlasts_close_and_restarts_until_file_is_rewritten(cluster):
    peer, _, mount = cluster.mounts
    (peer / "frame").write_bytes(b"good")
    lose_write(cluster, "partial")
    check_no_new_name(mount / "partial")
    cluster.restart_node(2)
    crash_and_start(cluster)
    assert sync_file(mount / "partial", os.O_WRONLY) == errno.EIO
    assert sync_file(peer / "partial") == 0
    for directory in (mount, peer):
        check_no_new_name(directory / "partial")
    assert (peer / "frame").read_bytes() == b"good"
    wait_until(lambda: list_lost_paths(peer) == {"/partial"})

    (mount / "partial").write_bytes(b"rerun")
    (peer / "partial").rename(peer / "frame")
    assert list_lost_paths(peer) == set()


def test_operator_releases_one_file(cluster):
    peer = cluster.mounts[0]
    for name in ("first", "second"):
        lose_write(cluster, name)
    wait_until(lambda: list_lost_paths(peer) == {"/first", "/second"})
    list_lost_paths(peer, "--clear")
    assert '"/first" (lost writes' in run_wutong("interrupted", peer).stdout
    for path, message in ((peer / "absent", "No such file"), (peer, "not a regular file")):
        result = run_wutong("interrupted", "--release", path, check=False)
        assert result.returncode == 1 and message in result.stderr

    assert "is released" in run_wutong("interrupted", "--release", peer / "first").stdout
    assert "has no lost writes" in run_wutong("interrupted", "--release", peer / "first").stdout
    assert sync_file(peer / "first") == 0
    (cluster.mounts[1] / "first").rename(cluster.mounts[1] / "accepted")
    check_no_new_name(peer / "second")
    assert list_lost_paths(peer) == {"/second"}
    assert "accepted" not in run_wutong("interrupted", peer).stdout


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
def test_sqlite_on_peer_recovers_without_error(cluster, journal_mode):
    """The transaction exceeds SQLite's cache, so it has written pages without an fsync."""
    peer, _, mount = cluster.mounts
    (peer / "jobs.db").touch()
    script = (f"PRAGMA journal_mode={journal_mode}; PRAGMA cache_size=10; CREATE TABLE jobs(data);"
              "BEGIN;" + "INSERT INTO jobs VALUES(zeroblob(10000));" * 20)
    with RemoteInterpreter(mount / "jobs.db", "rb") as writer:
        assert writer.evaluate_expression(
            "(database := __import__('sqlite3').connect(path, isolation_level=None))"
            f".executescript({script!r}) and None") == "None"
        cluster.kill_nodes(2)
    database = sqlite3.connect(peer / "jobs.db", timeout=60, isolation_level=None)
    with contextlib.closing(database):
        database.execute("INSERT INTO jobs VALUES('peer')")
        assert database.execute("SELECT data FROM jobs").fetchall() == [("peer",)]
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_sqlite_lock_exempts_only_its_own_process(cluster):
    peer = cluster.mounts[0]
    lose_write(cluster, "jobs.db")
    with RemoteInterpreter(peer / "jobs.db") as holder:
        assert holder.evaluate_expression(
            "fcntl.lockf(file, fcntl.LOCK_SH, 510, 2**30 + 2) or os.fsync(file)") == "None"
        assert sync_file(peer / "jobs.db") == errno.EIO


def test_job_that_outlives_crash_cannot_publish_directory_of_partial_file(cluster):
    peer, _, mount = cluster.mounts
    for name in ("staging/layer", "other"):
        (peer / name).mkdir(parents=True)
    lose_write(cluster, "staging/layer/partial")
    for restart_node in (lambda: None, lambda: cluster.restart_node(2),
                         lambda: crash_and_start(cluster)):
        restart_node()
        for directory in (mount, peer):
            assert get_errno(os.rename, directory / "staging", directory / "shot") == errno.EIO
    (mount / "other").rename(mount / "moved")
    (peer / "staging/layer/partial").write_bytes(b"rerun")
    (mount / "staging").rename(mount / "shot")


def test_refused_write_outlasts_second_crash_before_node_has_joined(cluster):
    mount = cluster.mounts[2]
    (mount / "partial").write_bytes(b"head")
    with RemoteInterpreter(mount / "partial", "ab") as writer:
        cluster.kill_nodes(0, 1, 2)
        assert writer.evaluate_expression("file.write(b'tail')") == "ENOTCONN"
        cluster.launch_nodes(2)
        wait_until(lambda: writer.evaluate_expression("os.close(os.dup(file.fileno()))") == "EIO")
        assert writer.evaluate_expression("file.close()") == "EIO"
    wait_for_watchdog_start(cluster.get_pid(2))
    cluster.kill_nodes(2)
    cluster.launch_nodes(0, 1, 2)
    cluster.wait_for_health()
    check_no_new_name(mount / "partial")


def wait_for_late_report(cluster, peer):
    """Does not wait if the report of the crash has caused the fence, as it does unless the machine
    is so overloaded that the lease ends first."""
    if any("its lease has expired" in cluster.read_log(index) for index in range(3)):
        wait_until(lambda: list_lost_paths(peer) == {"/mapped"})


@pytest.mark.parametrize("fault", [
    "crash", "stop",
    pytest.param("power", marks=expect_wrong_errno(
        "only the kernel that has lost power knew of the dirty pages"))])
def test_peer_knows_of_stores_that_node_drops_without_returning(cluster, fault):
    peer, _, mount = cluster.mounts
    while True:
        (peer / "mapped").write_bytes(b"old")
        with RemoteInterpreter(mount / "mapped") as mapper:
            assert mapper.evaluate_expression(MAP_FILE) == "3"
            assert mapper.evaluate_expression("mapping.write(b'new')") == "3"
            cut_power(cluster) if fault == "power" else cluster.kill_nodes(2)
            if fault == "stop":
                cluster.stop_node(2)
            # This needs the lock that the node had, so it follows the fence.
            os.chmod(peer / "mapped", 0o600)
        if (peer / "mapped").read_bytes() == b"old":
            break
        cluster.start_node(2)
    if fault != "power":
        wait_for_late_report(cluster, peer)
    check_no_new_name(peer / "mapped")
    assert sync_file(cluster.mounts[1] / "mapped") == errno.EIO
    wait_until(lambda: list_lost_paths(peer) == {"/mapped"})
    assert "node2" in run_wutong("interrupted", peer).stdout


@pytest.mark.parametrize("is_synced", [False, True])
def test_power_loss_under_mapping_of_new_file_is_a_loss_until_msync(cluster, is_synced):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "tile", "w+b") as mapper:
        # The duplicate's close removes the buffer mark of the create.
        assert mapper.evaluate_expression(
            f"file.truncate(3) and (os.close(os.dup(file.fileno())) or {MAP_FILE})") == "3"
        assert mapper.evaluate_expression("mapping.write(b'new')") == "3"
        time.sleep(2.5)  # An unused buffer mark lasts 2 s.
        if is_synced:
            assert mapper.evaluate_expression("mapping.flush()") == "None"
        cut_power(cluster)
        rename_errno = get_errno(os.rename, peer / "tile", peer / "frame")
    # Another program's sync can save the stores too.
    if is_synced or rename_errno != errno.EIO:
        assert rename_errno == 0 and (peer / "frame").read_bytes() == b"new"


def test_peer_knows_of_stores_that_node_with_relayed_controller_drops(create_cluster):
    cluster = create_cluster(5, NamespaceCluster)
    peer, mount = cluster.mounts[3:]
    (peer / "mapped").write_bytes(b"old")
    cluster.partition_nodes([4], [cluster.get_active_controller()])
    with RemoteInterpreter(mount / "mapped") as mapper:
        assert mapper.evaluate_expression(MAP_FILE) == "3"
        assert mapper.evaluate_expression("mapping.write(b'new')") == "3"
        cluster.kill_nodes(4)
        os.chmod(peer / "mapped", 0o600)  # This follows the fence.
    if (peer / "mapped").read_bytes() == b"old":
        wait_for_late_report(cluster, peer)
        check_no_new_name(peer / "mapped")


def test_peer_learns_of_write_that_fails_while_node_is_down(cluster):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head') and os.fsync(file)") == "None"
        cluster.kill_nodes(2)
        wait_until(lambda: list_paths(peer) == {"/partial"})
        assert writer.evaluate_expression("file.write(b'tail')") == "ENOTCONN"
        cluster.stop_node(2)
    wait_until(lambda: list_lost_paths(peer) == {"/partial"})
    check_no_new_name(peer / "partial")


@pytest.mark.parametrize("event", ["stop", "umount", "crash"])
def test_job_that_outlives_its_mount_cannot_publish_its_new_file(cluster, event):
    peer, _, mount = cluster.mounts
    (peer / "staging").mkdir()
    for name in ("replaced", "appended"):
        (peer / name).write_bytes(b"old")
    for name in ("reserved", "empty"):
        (peer / name).touch()
    modes = {"staging/created": "wb", "exclusive": "xb", "replaced": "wb", "reserved": "wb",
             "empty": "r+b", "appended": "ab", "synced": "wb", "rerun": "wb", "stale": "wb"}
    lost_names = ("staging/created", "exclusive", "replaced", "reserved", "empty")
    with contextlib.ExitStack() as stack:
        writers = {name: stack.enter_context(RemoteInterpreter(mount / name, mode))
                   for name, mode in modes.items()}
        for name in ("staging/created", "appended", "synced", "rerun"):
            assert writers[name].evaluate_expression("file.write(b'head')") == "4"
        assert writers["synced"].evaluate_expression("os.fsync(file)") == "None"
        assert writers["synced"].evaluate_expression(
            f"os.open('{mount}/lock', os.O_RDONLY | os.O_CREAT) > 0") == "True"
        cluster.restart_node(2)
        (mount / "closed").write_bytes(b"complete")
        assert writers["stale"].evaluate_expression("file.write(b'head')") == "4"
        (peer / "stale").write_bytes(b"complete")
        if event == "crash":
            cluster.kill_nodes(2)
        (peer / "rerun").write_bytes(b"complete")
        if event == "umount":
            run_wutong("umount", mount)
            run_wutong("mount", mount, "--config", cluster.get_config_path(2))
        else:
            cluster.stop_node(2)
            cluster.start_node(2)
        assert writers["replaced"].evaluate_expression("file.write(b'tail')") == "ENOTCONN"
    for directory in (mount, peer):
        for name in (*lost_names, "staging"):
            check_errno(errno.EIO, os.rename, directory / name, directory / "frame")
    wait_until(lambda: list_lost_paths(peer) == {f"/{name}" for name in lost_names})


def test_stop_waits_for_marks_that_need_lock_of_paused_peer(create_cluster):
    # With disks, the groups that nodes 3 and 4 share would be unavailable after the stop.
    cluster = create_cluster(5, settings={"3:has_disk": False, "4:has_disk": False})
    peer, reader, mount = cluster.mounts[0], *cluster.mounts[3:]
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        # The duplicate's close leaves nothing to flush.
        assert writer.evaluate_expression(
            "file.write(b'head') and os.close(os.dup(file.fileno()))") == "None"
        assert (reader / "partial").read_bytes() == b"head"
        with cluster.keep_nodes_paused(3):
            cluster.stop_node(4)
    check_no_new_name(peer / "partial")


def test_stop_marks_new_file_whose_writer_a_crash_has_failed(cluster):
    """A peer's read has committed the write, so the crash itself drops nothing."""
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head')") == "4"
        assert (peer / "partial").read_bytes() == b"head"
        crash_and_start(cluster)
        cluster.stop_node(2)
    check_no_new_name(peer / "partial")


@expect_wrong_errno("no process sees a write to a mount that has ended")
def test_peer_learns_of_write_that_fails_after_mount_has_ended(cluster):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head') and os.fsync(file)") == "None"
        cluster.kill_nodes(2)
        cluster.stop_node(2)
        assert writer.evaluate_expression("file.write(b'tail')") == "ENOTCONN"
    check_no_new_name(peer / "partial")


FAULTS_OF_UNUSED_MARKS = [
    pytest.param(crash_and_start, id="crash"),
    pytest.param(cut_power, id="power", marks=expect_wrong_errno(
        "the log does not show whether a write has followed the mark"))]


def pause_node_after(cluster, writer, expression, reset_expression):
    """Repeats `expression` until node 2 is paused within the 2 s for which its marks last."""
    while True:
        assert writer.evaluate_expression(reset_expression) == "False"
        start_time = time.monotonic()
        assert writer.evaluate_expression(expression) == "True"
        cluster.pause_node(2)
        if time.monotonic() < start_time + 1.5:
            return
        cluster.resume_node(2)


@pytest.mark.parametrize("fail_node", FAULTS_OF_UNUSED_MARKS)
def test_new_file_without_write_has_no_loss(cluster, fail_node):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "tile", "wb") as writer:
        pause_node_after(cluster, writer, "bool(file := open(path, 'xb', 0))",
                         "bool(file.close() or os.unlink(path))")
        fail_node(cluster)
        check_errno(0, os.rename, peer / "tile", peer / "frame")
    assert sync_file(peer / "frame") == 0
    assert list_lost_paths(peer) == set()


@pytest.mark.parametrize("fail_node", FAULTS_OF_UNUSED_MARKS)
def test_flushed_file_after_a_sweep_over_open_files_has_no_loss(cluster, fail_node):
    """The write to the 17th file also marks the following ones."""
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "tile", "wb") as writer:
        assert writer.evaluate_expression(
            "len(files := [open(f'{path}{index}', 'wb', 0) for index in range(20)])") == "20"
        pause_node_after(
            cluster, writer, "all(tile.write(b'b') for tile in files[:17])",
            "any(tile.write(b'a') and tile.write(b'a') and os.fsync(tile) for tile in files)")
        fail_node(cluster)
        check_errno(0, os.rename, peer / "tile19", peer / "frame")
        if fail_node is crash_and_start:
            flushed_size = int(writer.evaluate_expression("files[19].tell()"))
            assert writer.evaluate_expression(
                "files[19].write(b'c') and files[19].close()") == "None"
            assert (peer / "frame").read_bytes() == b"a" * flushed_size + b"c"


@expect_wrong_errno("no node can tell a paused writer from one that has lost power")
def test_peer_renames_file_whose_paused_writer_loses_nothing(cluster):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "log", "wb") as writer:
        pause_node_after(cluster, writer, "file.write(b'a') + file.write(b'a') == 2",
                         "bool(os.fsync(file))")
        try:
            check_errno(0, os.rename, peer / "log", peer / "log.1")
        finally:
            cluster.resume_node(2)


@expect_wrong_errno("no request tells a job's log from its partial frame")
def test_directory_with_complete_frame_and_partial_log_is_published(cluster):
    peer = cluster.mounts[0]
    (peer / "staging").mkdir()
    (peer / "staging/frame").write_bytes(b"good")
    lose_write(cluster, "staging/render.log")
    check_errno(0, os.rename, peer / "staging", peer / "shot")


@pytest.mark.parametrize("is_node_down", [True, False])
def test_write_that_a_crash_refuses_is_a_loss(cluster, is_node_down):
    """A peer's read has committed the first write, so the crash itself drops nothing."""
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head')") == "4"
        assert (peer / "partial").read_bytes() == b"head"
        cluster.kill_nodes(2)
        if is_node_down:
            assert writer.evaluate_expression("file.write(b'tail')") == "ENOTCONN"
        cluster.start_node(2)
        if not is_node_down:
            assert writer.evaluate_expression("file.write(b'tail')") == "EIO"
    check_no_new_name(mount / "partial")
    assert sync_file(mount / "partial", os.O_RDWR) == errno.EIO
    check_no_new_name(mount / "partial")
    check_no_new_name(peer / "partial")


def test_stores_that_a_crash_drops_are_a_loss(cluster):
    peer, _, mount = cluster.mounts
    (peer / "mapped").write_bytes(b"old")
    with RemoteInterpreter(mount / "mapped") as mapper:
        assert mapper.evaluate_expression(MAP_FILE) == "3"
        assert mapper.evaluate_expression("mapping.write(b'new')") == "3"
        crash_and_start(cluster)
        outcome = mapper.evaluate_expression("file.close()")
    # The kernel's periodic write-back can precede the crash.
    if (peer / "mapped").read_bytes() == b"old":
        assert outcome == "EIO"
        check_no_new_name(mount / "mapped")
        assert sync_file(mount / "mapped", os.O_RDWR) == errno.EIO
        assert sync_file(peer / "mapped") == 0
        check_no_new_name(mount / "mapped")
        wait_until(lambda: list_lost_paths(peer) == {"/mapped"})


def test_flushed_writers_continue_after_crash(cluster):
    peer, _, mount = cluster.mounts
    for name in ("idle", "mapped", "closed"):
        (peer / name).write_bytes(b"old")
    with (RemoteInterpreter(mount / "saved", "wb") as writer,
          RemoteInterpreter(mount / "idle") as idler,
          RemoteInterpreter(mount / "closed") as closer,
          RemoteInterpreter(mount / "mapped") as mapper):
        assert writer.evaluate_expression("file.write(b'head') and os.fsync(file)") == "None"
        assert mapper.evaluate_expression(MAP_FILE) == "3"
        assert mapper.evaluate_expression("mapping.write(b'N') and mapping.flush()") == "None"
        cluster.kill_nodes(2)
        assert closer.evaluate_expression("file.close()") == "None"
        cluster.start_node(2)
        crash_and_start(cluster)

        (mount / "saved").rename(mount / "frame")
        assert writer.evaluate_expression("file.write(b'tail') and file.close()") == "None"
        assert mapper.evaluate_expression("mapping.write(b'EW') and mapping.flush()") == "None"
        with RemoteInterpreter(mount / "idle") as job:
            assert job.evaluate_expression(MAP_FILE) == "3"
            assert job.evaluate_expression("mapping.write(b'job') and os.fsync(file)") == "None"
        assert idler.evaluate_expression("file.read()") == "b'job'"
    assert [(peer / name).read_bytes() for name in ("frame", "mapped", "idle")] == [
        b"headtail", b"NEW", b"job"]
    assert list_lost_paths(peer) == set()
    cluster.check_file_system()


def test_resumed_writer_is_listed_only_if_it_is_interrupted(cluster):
    peer, _, mount = cluster.mounts
    with (RemoteInterpreter(mount / "completed", "wb") as writer,
          RemoteInterpreter(mount / "killed", "wb") as victim,
          RemoteInterpreter(mount / "unflushed", "wb") as failed_writer):
        for interpreter in (writer, victim, failed_writer):
            assert interpreter.evaluate_expression("file.write(b'a') and os.fsync(file)") == "None"
        assert failed_writer.evaluate_expression("file.write(b'b')") == "1"
        crash_and_start(cluster)
        assert writer.evaluate_expression("file.write(b'b') and file.close()") == "None"
    wait_until(lambda: list_paths(peer) == {"/killed", "/unflushed"})


def test_killed_writer_of_inherited_descriptor_stays_listed(cluster):
    peer, _, mount = cluster.mounts
    names = ("before", "during", "after")
    with contextlib.ExitStack() as stack:
        shells = {name: stack.enter_context(RemoteInterpreter(mount / name, "wb"))
                  for name in names}
        for shell in shells.values():
            assert shell.evaluate_expression(
                "(subprocess := __import__('subprocess')) and (child := subprocess.Popen("
                "['sh', '-c', 'printf half && sync /dev/stdout && echo >&2 && read line'], "
                "stdin=-1, stdout=file, stderr=-1)).stderr.read(1)") == repr(b"\n")
        steps = (lambda: cluster.kill_nodes(2), lambda: cluster.start_node(2), lambda: None)
        for shell, run_next_step in zip(shells.values(), steps):
            assert shell.evaluate_expression("child.kill() or child.wait()") == "-9"
            run_next_step()
        for shell in shells.values():
            assert shell.evaluate_expression("file.close()") == "None"
    cluster.restart_node(2)  # Waits for the releases.
    wait_until(lambda: list_paths(peer) == {f"/{name}" for name in names})


@pytest.mark.parametrize("is_crash", [False, True])
def test_write_of_failed_descriptor_after_restart_spares_rerun(cluster, is_crash):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head')") == "4"
        crash_and_start(cluster)
        (peer / "partial").write_bytes(b"rerun")
        crash_and_start(cluster) if is_crash else cluster.restart_node(2)
        assert writer.evaluate_expression("file.write(b'tail')") == "EIO"
    assert get_errno(os.rename, peer / "partial", peer / "frame") == 0


def test_move_does_not_publish_copy_of_partial_file(cluster):
    peer, other_peer, mount = cluster.mounts
    (peer / "frame").write_bytes(b"good")
    lose_write(cluster, "partial")
    assert (mount / "partial").read_bytes() == b"old"
    for directory in (mount, peer):
        assert get_errno(shutil.move, directory / "partial", directory / "frame") == errno.EIO
    for restart_node in (lambda: cluster.restart_node(2), lambda: crash_and_start(cluster)):
        restart_node()
        assert get_errno(shutil.copyfile, mount / "partial", mount / "frame") == errno.EIO
    assert (peer / "frame").read_bytes() == b"good"
    assert (other_peer / "partial").read_bytes() == b"old"
    run_wutong("interrupted", "--release", peer / "partial")
    assert (mount / "partial").read_bytes() == b"old"


COMPLETE_CONTENTS = b"head" + b"tail" * 100_000


def crash_during_move(cluster, written_name, source_name, target_name):
    """Returns whether `shutil.move` succeeds. Its node has buffered a write to `written_name`."""
    def count_renames():
        statistics = run_wutong("stats", "--json", "--config", cluster.get_config_path(2)).stdout
        return json.loads(statistics)["fuse_rename_requests_total"]

    mount = cluster.mounts[2]
    (mount / written_name).write_bytes(b"head")
    with RemoteInterpreter(mount / written_name, "ab") as writer:
        assert writer.evaluate_expression("bool(shutil := __import__('shutil'))") == "True"
        assert writer.evaluate_expression("file.write(b'tail' * 100_000)") == "400000"
        with cluster.keep_nodes_paused(0, 1):
            writer.send_expression(
                f"bool(shutil.move('{mount / source_name}', '{mount / target_name}'))")
            poll_until(lambda: count_renames() > 0, timeout=2)  # Or the lease has ended first.
            cluster.kill_nodes(2)
        cluster.start_node(2)
        return writer.read_result() == "True"


def test_move_whose_rename_a_crash_aborts_does_not_publish_copy(cluster):
    (cluster.mounts[2] / "frame").write_bytes(b"good")
    # On a slow machine, the write's commit can precede the pause.
    is_moved = crash_during_move(cluster, "partial", "partial", "frame")
    assert (cluster.mounts[0] / "frame").read_bytes() == (
        COMPLETE_CONTENTS if is_moved else b"good")


def test_move_whose_rename_a_crash_aborts_does_not_publish_copy_of_directory(cluster):
    (cluster.mounts[2] / "staging").mkdir()
    is_moved = crash_during_move(cluster, "staging/partial", "staging", "shot")
    assert not is_moved or (cluster.mounts[0] / "shot/partial").read_bytes() == COMPLETE_CONTENTS


def test_directory_of_older_link_of_partial_file_is_not_published(cluster):
    peer = cluster.mounts[0]
    for name in ("staging", "preview"):
        (peer / name).mkdir()
    (peer / "staging/partial").touch()
    os.link(peer / "staging/partial", peer / "preview/partial")
    lose_write(cluster, "staging/partial")
    check_errno(errno.EIO, os.rename, peer / "staging", peer / "shot")


def test_move_does_not_publish_copy_of_directory_with_partial_file(cluster):
    peer = cluster.mounts[0]
    (peer / "staging").mkdir()
    lose_write(cluster, "staging/partial")
    with pytest.raises(shutil.Error):
        shutil.move(peer / "staging", peer / "shot")
    assert not (peer / "shot/partial").exists()


def test_copy_without_rename_does_not_publish_partial_file(cluster):
    mount = cluster.mounts[2]
    lose_write(cluster, "partial")
    check_errno(errno.EIO, shutil.copyfile, mount / "partial", mount / "frame")


def test_fsync_of_killed_caller_is_no_report(cluster):
    peer, _, mount = cluster.mounts
    (peer / "partial").write_bytes(b"old")
    with (RemoteInterpreter(peer / "partial", "rb") as caller,
          RemoteInterpreter(mount / "partial", "ab") as writer):
        assert writer.evaluate_expression("file.write(b'new')") == "3"
        with cluster.keep_nodes_paused(2):
            caller.send_expression("os.fsync(file)")
            wait_until(lambda: cluster.get_metrics(0)["fuse_fsync_requests_total"] > 0)
            caller.process.kill()
            caller.process.wait(60)
            assert (peer / "partial").read_bytes() == b"old"
            wait_until(lambda: list_lost_paths(peer) == {"/partial"})
            assert sync_file(peer / "partial") == errno.EIO


@expect_wrong_errno("the removal of a lock name equals the cleanup of a temporary name")
def test_release_of_lock_name_reports_dropped_guarded_write(cluster):
    mount = cluster.mounts[2]
    (mount / "counter").write_bytes(b"1")
    with RemoteInterpreter(mount / "counter") as holder:
        assert holder.evaluate_expression(
            "open(f'{path}.lock', 'x').close() or file.write(b'2')") == "1"
        crash_and_start(cluster)
        if (result := holder.evaluate_expression("os.unlink(f'{path}.lock')")) != "EIO":
            raise WrongErrnoError(f"the release gave {result}, expected EIO")
