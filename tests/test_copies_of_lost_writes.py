"""No job can copy a partial file, but its data stays readable."""

import errno
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import run_wutong, wait_until
from posix_support import get_errno
from remote_interpreter import RemoteInterpreter


@pytest.fixture
def cluster(create_cluster):
    """No delay of a test ends the mount."""
    return create_cluster(settings={"crash_timeout_seconds": 600})


def crash_under_writers(cluster, *writers):
    """Each writer loses a write, whether or not its earlier ones were committed."""
    cluster.kill_nodes(2)
    for writer in writers:
        assert writer.evaluate_expression("file.write(b'tail')") == "ENOTCONN"
    cluster.start_node(2)
    for writer in writers:
        assert writer.evaluate_expression("file.close()") == "EIO"


def test_job_cannot_copy_file_that_it_has_created_or_emptied(cluster, local_directory):
    peer, _, mount = cluster.mounts
    for name in ("frame", "replaced", "truncated"):
        (peer / name).write_bytes(b"good")
    (peer / "empty").touch()
    with (RemoteInterpreter(mount / "created", "wb") as creator,
          RemoteInterpreter(mount / "replaced", "wb") as replacer,
          RemoteInterpreter(mount / "empty", "ab") as appender,
          RemoteInterpreter(mount / "truncated") as truncator):
        assert truncator.evaluate_expression("file.truncate(0)") == "0"
        writers = (creator, replacer, appender, truncator)
        assert (mount / "created").read_bytes() == b""
        cluster.restart_node(2)
        crash_under_writers(cluster, *writers)
    for name in ("created", "replaced", "empty", "truncated"):
        assert get_errno(shutil.copyfile, mount / name, mount / "frame") == errno.EIO
        for program, target in (("cp", mount / "frame"), ("mv", local_directory)):
            assert subprocess.run([program, mount / name, target], timeout=60).returncode == 1
        assert (peer / name).read_bytes() == b""
    assert (peer / "frame").read_bytes() == b"good"

    run_wutong("interrupted", "--release", peer / "created")
    assert (mount / "created").read_bytes() == b""
    (peer / "replaced").write_bytes(b"rerun")
    assert (mount / "replaced").read_bytes() == b"rerun"


def test_copy_is_refused_if_loss_follows_read_or_second_crash(cluster):
    peer, _, mount = cluster.mounts
    with (RemoteInterpreter(mount / "viewed", "wb") as failed_writer,
          RemoteInterpreter(mount / "resumed", "wb") as resumed_writer):
        assert resumed_writer.evaluate_expression("os.close(os.dup(file.fileno()))") == "None"
        assert failed_writer.evaluate_expression("file.write(b'head')") == "4"
        assert (peer / "viewed").read_bytes() == b"head"
        crash_under_writers(cluster)
        assert (mount / "viewed").read_bytes() == b"head"
        assert failed_writer.evaluate_expression("file.write(b'tail')") == "EIO"
        assert get_errno(shutil.copyfile, mount / "viewed", mount / "frame") == errno.EIO
        crash_under_writers(cluster, resumed_writer)
    for name in ("viewed", "resumed"):
        assert get_errno(shutil.copyfile, mount / name, mount / "frame") == errno.EIO


def create_partial_file(cluster, name):
    """It has b"head", which only a peer's read has committed, and lost writes."""
    with RemoteInterpreter(cluster.mounts[2] / name, "wb") as writer:
        assert writer.evaluate_expression("file.write(b'head')") == "4"
        assert (cluster.mounts[0] / name).read_bytes() == b"head"
        crash_under_writers(cluster, writer)


def test_database_recovers_its_log_after_refused_move(cluster):
    """LevelDB's recovery deletes a log that it cannot open."""
    peer, _, mount = cluster.mounts
    (mount / "db").mkdir()
    create_partial_file(cluster, "db/log")
    for root, restart_node in ((mount, lambda: None), (peer, lambda: None),
                               (mount, lambda: cluster.restart_node(2)),
                               (mount, lambda: crash_under_writers(cluster))):
        assert get_errno(os.rename, root / "db", root / "db.old") == errno.EIO
        assert get_errno(os.link, root / "db/log", root / "backup") == errno.EIO
        restart_node()
        assert "log" in os.listdir(root / "db")
        with (root / "db/log").open("rb") as log:
            (root / "db/table").write_bytes(log.read())
        assert (root / "db/table").read_bytes() == b"head"
        assert get_errno(shutil.copyfile, root / "db/log", root / "copy") == errno.EIO


def test_copy_fails_before_it_changes_its_target(cluster):
    peer, _, mount = cluster.mounts
    (peer / "frame").write_bytes(b"good")
    create_partial_file(cluster, "partial")
    for root in (mount, peer):
        for command in ("cp partial frame", "cp -f partial frame", "cp partial new",
                        "dd if=partial of=frame", "cat < partial > frame"):
            assert subprocess.run(command, shell=True, cwd=root, timeout=60).returncode != 0
        assert get_errno(shutil.copyfile, root / "partial", root / "frame") == errno.EIO
    assert (peer / "frame").read_bytes() == b"good"
    assert not (peer / "new").exists()
    run_wutong("interrupted", "--release", peer / "partial")
    assert shutil.copyfile(mount / "partial", mount / "frame").read_bytes() == b"head"


def test_read_of_other_thread_permits_no_copy_after_failed_rename(cluster):
    peer = cluster.mounts[0]
    create_partial_file(cluster, "partial")
    (peer / "frame").write_bytes(b"good")

    def move_file():
        """The calls of shutil.move, while another thread reads a child's output."""
        assert get_errno(os.rename, peer / "partial", peer / "frame") == errno.EIO
        with (peer / "partial").open("rb"), open("/dev/zero", "rb", 0) as other_file:
            assert pool.submit(other_file.read, 1).result() == b"\0"
            return get_errno((peer / "frame").write_bytes, b"head")

    with ThreadPoolExecutor(2) as pool:
        assert pool.submit(move_file).result() == errno.EIO
    assert (peer / "frame").read_bytes() == b"good"


def test_open_of_partial_file_refuses_only_a_copy(cluster):
    peer = cluster.mounts[0]
    create_partial_file(cluster, "partial")
    (peer / "partial").open("rb").close()
    (peer / "after_close").write_bytes(b"data")
    with (peer / "partial").open("rb"), RemoteInterpreter(peer / "other_process", "wb"):
        pass
    assert (peer / "partial").read_bytes() == b"head"
    with (peer / "partial").open("rb") as file, ThreadPoolExecutor(1) as pool:
        assert pool.submit(file.read).result() == b"head"  # From the page cache.
        (peer / "after_read_by_other_thread").write_bytes(b"data")
    with (peer / "partial").open("rb"):
        (peer / "log").open("ab").close()
        (peer / "partial").open("r+b").close()
        (peer / "partial").unlink()


@pytest.mark.xfail(strict=True, raises=FileExistsError,
                   reason="its requests are those of a program that displays or recovers the file")
@pytest.mark.parametrize("command", ["cat partial > {mount}/copy", "cp partial {local}/copy"])
def test_copy_that_opens_no_target_after_its_source_fails(cluster, local_directory, command):
    mount = cluster.mounts[2]
    create_partial_file(cluster, "partial")
    command = command.format(mount=mount, local=local_directory)
    if subprocess.run(command, shell=True, cwd=mount, timeout=60).returncode == 0:
        raise FileExistsError(f"{command!r} has made a copy, expected EIO")


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_rocksdb_can_rotate_its_text_log_and_open_its_empty_log(cluster, fault):
    """RocksDB holds a lock, logs the failure of a write to LOG, and renames that at each start."""
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "LOCK", "w+b") as database:
        assert database.evaluate_expression(
            f"fcntl.lockf(file, fcntl.LOCK_EX) or (text_log := open('{mount}/LOG', 'wb', 0))"
            f" and bool(log := open('{mount}/000004.log', 'wb', 0))") == "True"
        cluster.restart_node(2)
        assert database.evaluate_expression(
            "text_log.write(b'one') + text_log.write(b'two')") == "6"
        if fault == "crash":
            cluster.kill_nodes(2)
            assert database.evaluate_expression("text_log.write(b'error')") == "ENOTCONN"
            assert database.evaluate_expression("log.write(b'record')") == "ENOTCONN"
            cluster.start_node(2)
        else:
            with cluster.keep_nodes_paused(2):
                cluster.wait_for_node_state(2, "down")
        for name in ("log", "text_log"):
            assert database.evaluate_expression(f"{name}.write(b'error')") == "EIO"
    assert (mount / "000004.log").read_bytes() == b""
    assert get_errno(os.rename, peer / "000004.log", peer / "frame") == errno.EIO
    assert (peer / "LOG").rename(peer / "LOG.old").read_bytes() == b"onetwo"


def test_confirmed_contents_stay_readable(cluster):
    mount = cluster.mounts[2]
    with (RemoteInterpreter(mount / "synced", "wb") as synced_writer,
          RemoteInterpreter(mount / "synchronous", "wb") as synchronous_writer,
          RemoteInterpreter(mount / "closed", "wb") as closed_writer):
        assert closed_writer.evaluate_expression("file.write(b'head') and file.close()") == "None"
        assert synced_writer.evaluate_expression("file.write(b'head') and os.fsync(file)") == "None"
        assert synchronous_writer.evaluate_expression(
            "os.pwritev(file.fileno(), [b'head'], 0, os.RWF_DSYNC)") == "4"
        assert closed_writer.evaluate_expression("bool(file := open(path, 'ab', 0))") == "True"
        crash_under_writers(cluster, synced_writer, synchronous_writer, closed_writer)
    for name in ("synced", "synchronous", "closed"):
        assert (mount / name).read_bytes() == b"head"


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_refused_write_of_former_holder_is_a_loss(cluster, fault):
    """Only the file that no peer has changed since the fault lacks that write."""
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "lock", "wb") as holder:
        assert holder.evaluate_expression(
            f"len(files := [open(f'{mount}/{{name}}', 'wb', 0) for name in ('partial', 'taken')])"
        ) == "2"
        assert holder.evaluate_expression(
            "fcntl.flock(file, fcntl.LOCK_EX)"
            " or any(os.close(os.dup(output.fileno())) for output in files)") == "False"
        if fault == "crash":
            crash_under_writers(cluster)
        else:
            with cluster.keep_nodes_paused(2):
                cluster.wait_for_node_state(2, "down")
        with (peer / "taken").open("ab") as file:
            file.write(b"peer")
        for index in range(2):
            assert holder.evaluate_expression(f"files[{index}].write(b'tail')") == "EIO"
    assert get_errno(shutil.copyfile, mount / "partial", mount / "frame") == errno.EIO
    for directory in (mount, peer):
        assert get_errno(os.rename, directory / "partial", directory / "frame") == errno.EIO
    wait_until(lambda: '"/partial" (lost writes' in run_wutong("interrupted", peer).stdout)
    (peer / "taken").rename(peer / "frame")


@pytest.mark.parametrize("first_event", ["restart", "pause"])
def test_refused_write_is_a_loss_after_earlier_event_and_own_truncation(cluster, first_event):
    def fence_node():
        with cluster.keep_nodes_paused(2):
            cluster.wait_for_node_state(2, "down")

    mount = cluster.mounts[2]
    (mount / "partial").write_bytes(b"earlier attempt")
    with RemoteInterpreter(mount / "partial", "ab") as job:
        cluster.restart_node(2) if first_event == "restart" else fence_node()
        assert job.evaluate_expression(
            "fcntl.flock(file, fcntl.LOCK_EX) or file.truncate(0) or os.fsync(file)") == "None"
        fence_node()
        assert job.evaluate_expression("file.write(b'pixels')") == "EIO"
    assert get_errno(os.rename, cluster.mounts[0] / "partial",
                     cluster.mounts[0] / "frame") == errno.EIO


@pytest.mark.parametrize("redirection", ["", ">> partial"])
def test_refused_write_is_a_loss_after_write_of_wrapper(cluster, redirection):
    mount = cluster.mounts[2]
    script = f"echo header; echo >&2; read line; echo pixels {redirection}"
    with RemoteInterpreter(mount / "partial", "wb") as wrapper:
        wrapper.evaluate_expression(
            f"bool(job := __import__('subprocess').Popen(['flock', 'lock', 'sh', '-c', {script!r}],"
            f" cwd='{mount}', stdin=-1, stdout=file, stderr=-1))")
        wrapper.evaluate_expression("job.stderr.readline() and os.fsync(file)")
        with cluster.keep_nodes_paused(2):
            cluster.wait_for_node_state(2, "down")
        results = [wrapper.evaluate_expression(expression) for expression in (
            "file.write(b'progress')", "job.communicate(b'go') and job.returncode != 0")]
    if results != ["8", "True"]:
        pytest.fail(f"expected a refusal of only the former holder's write, got {results}")
    assert get_errno(os.rename, mount / "partial", mount / "frame") == errno.EIO


def test_nfs_server_gets_own_report_and_is_refused_only_briefly(cluster):
    """Ganesha opens a file read-only for each GETATTR and COMMIT."""
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "partial", "wb") as server:
        assert server.evaluate_expression(
            "__import__('pathlib').Path('/proc/self/comm').write_text('ganesha.nfsd')"
            " and file.write(b'head')") == "4"
        crash_under_writers(cluster, server)
        with (peer / "partial").open("rb") as file:
            assert get_errno(os.fsync, file) == errno.EIO
        assert server.evaluate_expression(
            f"__import__('shutil').move(path, '{mount}/frame')") == "EIO"
        wait_until(lambda: server.evaluate_expression("bool(file := open(path, 'rb'))") == "True")
        assert [server.evaluate_expression("os.fsync(file)") for _ in range(2)] == ["EIO", "None"]
        assert get_errno(shutil.copyfile, mount / "partial", mount / "frame") == errno.EIO


def test_nfs_server_cannot_copy_to_target_of_refused_rename(cluster):
    peer, _, mount = cluster.mounts
    (peer / "staging").mkdir()
    (peer / "frame").write_bytes(b"good")
    create_partial_file(cluster, "staging/partial")
    with RemoteInterpreter(mount / "frame", "rb") as server:
        server.evaluate_expression(
            "__import__('pathlib').Path('/proc/self/comm').write_text('ganesha.nfsd')")
        for source, target in (("staging/partial", "frame"), ("staging/partial", "new"),
                               ("staging", "shot")):
            assert server.evaluate_expression(
                f"__import__('shutil').move('{mount / source}', '{mount / target}')") == "EIO"
        # One of its threads serves a reader of the partial file, and then another client.
        assert server.evaluate_expression(
            f"(file := open('{mount}/staging/partial', 'rb')) and open('{mount}/other', 'wb', 0)"
            " and file.read()") == "b'head'"
    assert sorted(os.listdir(peer)) == ["frame", "other", "staging"]
    assert (peer / "frame").read_bytes() == b"good"


def test_log_that_only_peer_has_written_stays_readable(cluster):
    peer, _, mount = cluster.mounts
    with RemoteInterpreter(mount / "log", "ab") as writer:
        with (peer / "log").open("ab") as file:
            file.write(b"head")
        crash_under_writers(cluster, writer)
    assert (peer / "log").read_bytes() == b"head"
    assert (mount / "log").read_bytes() == b"head"
