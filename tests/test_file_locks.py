"""flock and fcntl locks, between processes of one node and of different nodes."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import struct

import pytest

from background_load import keep_creating_files
from local_cluster import run_wutong, wait_until
from posix_support import MIB, get_errno, run_in_parallel
from remote_interpreter import RemoteInterpreter

FLOCK_FORMAT = "hhqqi"
SUCCESS = "None"


def make_fcntl_call(command, lock_type, start=0, length=0):
    """An expression whose value is the resulting `struct flock`."""
    return (f"struct.unpack('{FLOCK_FORMAT}', fcntl.fcntl(file, fcntl.{command}, "
            f"struct.pack('{FLOCK_FORMAT}', fcntl.{lock_type}, 0, {start}, {length}, 0)))")


def make_lock_call(kind, is_blocking=False, is_shared=False):
    if kind == "ofd":
        command = "F_OFD_SETLKW" if is_blocking else "F_OFD_SETLK"
        return make_fcntl_call(command, "F_RDLCK" if is_shared else "F_WRLCK") + " and None"
    operation = fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX
    return f"fcntl.{kind}(file, {operation | (0 if is_blocking else fcntl.LOCK_NB)})"


@pytest.fixture(params=["same_node", "two_nodes"])
def paths(request, directories):
    (directories[2] / "file").write_bytes(b"0")
    return directories[0] / "file", directories[int(request.param == "two_nodes")] / "file"


@pytest.mark.parametrize("kind", ["flock", "lockf", "ofd"])
def test_wait_ends_with_signal_or_with_close_of_holder(paths, kind):
    with RemoteInterpreter(paths[0]) as holder, RemoteInterpreter(paths[1]) as waiter:
        assert holder.evaluate_expression(make_lock_call(kind)) == SUCCESS
        assert waiter.evaluate_expression(make_lock_call(kind, is_shared=True)) == "EAGAIN"
        waiter.send_expression(make_lock_call(kind, is_blocking=True))
        assert waiter.read_result(timeout=0.2) is None
        waiter.process.send_signal(signal.SIGUSR1)
        assert waiter.read_result() == "EINTR"
        waiter.send_expression(make_lock_call(kind, is_blocking=True))
        assert waiter.read_result(timeout=0.1) is None
        holder.evaluate_expression("file.close()")
        assert waiter.read_result() == SUCCESS


@pytest.mark.parametrize("kind", ["flock", "lockf", "ofd"])
def test_killed_holder_and_waiter_leave_no_lock(paths, kind):
    with RemoteInterpreter(paths[0], "rb") as reader, RemoteInterpreter(paths[1]) as writer:
        assert reader.evaluate_expression(make_lock_call(kind, is_shared=True)) == SUCCESS
        assert writer.evaluate_expression(make_lock_call(kind, is_shared=True)) == SUCCESS
        writer.send_expression(make_lock_call(kind, is_blocking=True))
        assert writer.read_result(timeout=0.2) is None
    with RemoteInterpreter(paths[0]) as successor:
        assert successor.evaluate_expression(make_lock_call(kind, is_blocking=True)) == SUCCESS


def test_query_reports_remainder_of_split_range(paths):
    with RemoteInterpreter(paths[0]) as holder, RemoteInterpreter(paths[1]) as other:
        holder.evaluate_expression(make_fcntl_call("F_SETLK", "F_WRLCK", 1 << 30, 100))
        holder.evaluate_expression(make_fcntl_call("F_SETLK", "F_UNLCK", 1 << 30, 40))
        expected_pid = holder.process.pid if paths[0] == paths[1] else 0
        assert other.evaluate_expression(make_fcntl_call("F_GETLK", "F_RDLCK")) == repr(
            (fcntl.F_WRLCK, 0, (1 << 30) + 40, 60, expected_pid))
        assert other.evaluate_expression(
            make_fcntl_call("F_GETLK", "F_WRLCK", 1 << 30, 40) + "[0]") == repr(fcntl.F_UNLCK)
        assert other.evaluate_expression(make_lock_call("flock")) == SUCCESS


@pytest.mark.parametrize("kind,expected", [("lockf", SUCCESS), ("ofd", "EAGAIN"),
                                           ("flock", "EAGAIN")])
def test_close_of_another_descriptor_releases_only_process_locks(paths, kind, expected):
    with RemoteInterpreter(paths[0]) as holder, RemoteInterpreter(paths[1]) as other:
        assert holder.evaluate_expression(make_lock_call(kind)) == SUCCESS
        holder.evaluate_expression("open(path).close()")
        assert other.evaluate_expression(make_lock_call(kind)) == expected


def call_ofd_command(file, command, lock_type):
    """Returns the resulting lock type."""
    request = struct.pack(FLOCK_FORMAT, lock_type, 0, 0, 0, 0)
    return struct.unpack(FLOCK_FORMAT, fcntl.fcntl(file, command, request))[0]


def try_lock(file, kind):
    """Takes a shared lock through a read-only `file`, and otherwise an exclusive one."""
    if kind == "flock":
        fcntl.flock(file, fcntl.LOCK_NB | (fcntl.LOCK_EX if file.writable() else fcntl.LOCK_SH))
        return
    lock_type = fcntl.F_WRLCK if file.writable() else fcntl.F_RDLCK
    if kind == "queried_ofd":
        assert call_ofd_command(file, fcntl.F_OFD_GETLK, lock_type) == fcntl.F_UNLCK
    call_ofd_command(file, fcntl.F_OFD_SETLK, lock_type)


@pytest.mark.parametrize("kind", ["flock", "ofd", "queried_ofd"])
def test_lock_is_free_when_last_close_returns(paths, kind):
    """The read leaves a read-ahead in progress, which delays the kernel's RELEASE."""
    paths[0].write_bytes(bytes(2 * MIB))
    with keep_creating_files(paths[0].parent):
        for index in range(300):
            with open(paths[index % 2], "r+b" if index % 3 else "rb", buffering=0) as file:
                try_lock(file, kind)
                if file.writable():
                    file.write(b"1")
                else:
                    file.read(MIB // 2)


@pytest.mark.parametrize("kind", ["flock", "ofd"])
def test_duplicate_descriptor_keeps_lock(paths, kind):
    with open(paths[0], "r+b") as holder, open(paths[1], "r+b") as other:
        try_lock(holder, kind)
        os.close(os.dup(holder.fileno()))
        assert get_errno(try_lock, other, kind) == errno.EAGAIN


def test_nodes_that_refuse_each_other_do_not_deadlock(directories):
    def try_other_ranges(index, file):
        return {get_errno(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, (index + 1) % 3)
                for _ in range(200)}

    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(directory / "file", "ab")) for directory in directories]
        for index, file in enumerate(files):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, index)
        assert run_in_parallel(try_other_ranges, range(3), files) == [{errno.EAGAIN}] * 3


def test_unlocked_data_needs_no_close(cluster):
    (cluster.mounts[1] / "file").write_bytes(b"old")
    with RemoteInterpreter(cluster.mounts[0] / "file") as writer:
        for expression in (make_lock_call("flock"), "file.write(b'new')",
                           "fcntl.flock(file, fcntl.LOCK_UN)"):
            writer.evaluate_expression(expression)
        cluster.kill_nodes(0)
        wait_until(lambda: (cluster.mounts[1] / "file").read_bytes() == b"new")


def test_unmount_releases_locks_of_open_files(cluster):
    (cluster.mounts[1] / "file").touch()
    with (RemoteInterpreter(cluster.mounts[0] / "file") as holder,
          RemoteInterpreter(cluster.mounts[0] / "file") as local_waiter,
          RemoteInterpreter(cluster.mounts[1] / "file") as waiter):
        assert holder.evaluate_expression(make_lock_call("lockf")) == SUCCESS
        local_waiter.send_expression(make_lock_call("lockf", is_blocking=True))
        assert local_waiter.read_result(timeout=0.1) is None
        run_wutong("umount", cluster.mounts[0])
        assert local_waiter.read_result() == "ENOTCONN"
        assert waiter.evaluate_expression(make_lock_call("lockf", is_blocking=True)) == SUCCESS


def test_unmount_releases_locks_of_writers_that_wait_for_page_invalidation(cluster):
    """The mapping reads the page again after each write, so the next write invalidates it."""
    names = [f"file{index}" for index in range(8)]
    for name in names:
        (cluster.mounts[1] / name).write_bytes(bytes(4096))
    with contextlib.ExitStack() as stack:
        for name in names:
            holder = stack.enter_context(RemoteInterpreter(cluster.mounts[0] / name))
            assert holder.evaluate_expression(make_lock_call("flock")) == SUCCESS
            holder.send_expression(
                "(lambda mapping: all(os.pwrite(file.fileno(), b'x', 0) + mapping[0] "
                "for _ in itertools.count()))(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))")
            assert holder.read_result(timeout=0.05) is None
        run_wutong("umount", cluster.mounts[0])
        for name in names:
            with RemoteInterpreter(cluster.mounts[1] / name) as waiter:
                assert waiter.evaluate_expression(
                    make_lock_call("flock", is_blocking=True)) == SUCCESS


@pytest.mark.parametrize("reads_mapping", [False, True])
def test_lock_synchronizes_descriptors_that_stay_open(directories, reads_mapping):
    increment_count = 300
    (directories[0] / "counter").write_bytes(bytes(8))

    def increment_counter(directory):
        with (open(directory / "counter", "r+b", buffering=0) as file,
              mmap.mmap(file.fileno(), 8, prot=mmap.PROT_READ) as mapping):
            for _ in range(increment_count):
                fcntl.flock(file, fcntl.LOCK_EX)
                [value] = struct.unpack(
                    "q", mapping[:8] if reads_mapping else os.pread(file.fileno(), 8, 0))
                os.pwrite(file.fileno(), struct.pack("q", value + 1), 0)
                os.pwrite(file.fileno(), b"x", file.seek(0, os.SEEK_END))
                fcntl.flock(file, fcntl.LOCK_UN)

    run_in_parallel(increment_counter, directories)
    total = increment_count * len(directories)
    assert (directories[1] / "counter").read_bytes() == struct.pack("q", total) + b"x" * total
