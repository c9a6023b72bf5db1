"""A direct read into a shared mapping survives a drop of the pages that it has pinned."""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import functools
import json
import mmap
import os
import signal
import struct
import threading
import time

import pytest

from asynchronous_io import (IORING_OP_READ, SYS_IO_SETUP, SYS_IO_SUBMIT, invoke_system_call,
                             run_io_uring_request)
from local_cluster import is_waiting_for_reply, run_wutong, wait_until
from posix_support import libc, run_command

SOURCE_OFFSET, TARGET_OFFSET, SIZE = 7, 100, 1_200_000


def submit_read(descriptor, target):
    context = ctypes.c_ulong()
    invoke_system_call(SYS_IO_SETUP, 1, ctypes.byref(context))
    request = ctypes.create_string_buffer(struct.pack(  # struct iocb, with IOCB_CMD_PREAD
        "=20xIQQQ16x", descriptor, ctypes.addressof(ctypes.c_char.from_buffer(target)), SIZE,
        SOURCE_OFFSET))
    invoke_system_call(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.pointer(request)))


READS = {
    "read": lambda descriptor, target: open(descriptor, "rb", 0, closefd=False).readinto(target),
    "readv": lambda descriptor, target: os.readv(descriptor, [target[:5000], target[5000:]]),
    "preadv": lambda descriptor, target: os.preadv(descriptor, [bytearray(SOURCE_OFFSET), target],
                                                   0),
    "io_submit": submit_read,
}


@pytest.mark.parametrize("source_index", [
    pytest.param(0, id="same_mount"),
    pytest.param(1, id="other_mount", marks=pytest.mark.xfail(
        reason="a read from another file system sends the node no request",
        raises=AssertionError))])
def test_read_into_mapping_survives_page_drop(cluster, source_index):
    contents = os.urandom(SOURCE_OFFSET + SIZE)
    (cluster.mounts[2] / "source").write_bytes(bytes(len(contents)))
    thread_ids = {}

    def read_source(name, descriptor, mapping):
        thread_ids[name] = threading.get_native_id()
        READS[name](descriptor, memoryview(mapping)[TARGET_OFFSET:])
        mapping.flush()

    with contextlib.ExitStack() as files, concurrent.futures.ThreadPoolExecutor(4) as executor:
        calls, outputs = [], []
        for name in READS:
            source = files.enter_context(open(cluster.mounts[source_index] / "source", "r+b", 0))
            source.seek(SOURCE_OFFSET)
            outputs.append(files.enter_context(open(cluster.mounts[0] / name, "ab", 0)))
            outputs[-1].write(bytes(TARGET_OFFSET + SIZE))
            with open(cluster.mounts[0] / name, "r+b") as file:
                mapping = files.enter_context(mmap.mmap(file.fileno(), 0))
            calls.append((name, source.fileno(), mapping))
        (cluster.mounts[2] / "source").write_bytes(contents)
        # The reads wait for the lock of the source, while each append drops its file's pages.
        with cluster.keep_nodes_paused(2):
            reads = [executor.submit(read_source, *call) for call in calls]
            wait_until(lambda: all(
                read.done() or (name in thread_ids and is_waiting_for_reply(thread_ids[name]))
                for name, read in zip(READS, reads)))
            for output in outputs:
                output.write(b"x")
        for read in reads:
            read.result(60)
    expected_contents = bytes(TARGET_OFFSET) + contents[SOURCE_OFFSET:] + b"x"
    assert [name for name in READS
            if (cluster.mounts[2] / name).read_bytes() != expected_contents] == []


def count_reads(cluster):
    stats = run_wutong("stats", "--json", "--config", cluster.get_config_path(0))
    return json.loads(stats.stdout)["fuse_read_requests_total"]


@pytest.mark.parametrize("call", ["syncfs", "unlock"])
def test_write_back_of_leased_file_drops_no_page(cluster, call):
    with (open(cluster.mounts[0] / "lock", "wb") as lock,
          concurrent.futures.ThreadPoolExecutor(1) as executor,
          open(cluster.mounts[0] / "target", "w+b", 0) as target):
        target.truncate(mmap.PAGESIZE)
        fcntl.fcntl(target, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
        fcntl.fcntl(target, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with mmap.mmap(target.fileno(), 0) as mapping:
            fcntl.flock(lock, fcntl.LOCK_EX)
            mapping[0] = 1
            read_count = count_reads(cluster)
            if call == "syncfs":
                write_back = executor.submit(libc.syncfs, lock.fileno())
            else:
                write_back = executor.submit(fcntl.flock, lock, fcntl.LOCK_UN)
            wait_until(lambda: fcntl.fcntl(target, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
            fcntl.fcntl(target, fcntl.F_SETLEASE, fcntl.F_UNLCK)
            assert not write_back.result(60)
            assert mapping[0] == 1
            assert count_reads(cluster) == read_count


@pytest.mark.parametrize("is_detached_first", [False, True])
@pytest.mark.parametrize("call", ["syncfs", "unlock"])
def test_write_back_on_detached_mount_drops_no_page(cluster, call, is_detached_first):
    """A drop would detach a page that a direct read has pinned. It shows as a further READ."""
    with contextlib.ExitStack() as files:
        root = os.open(cluster.mounts[0], os.O_PATH)
        files.callback(os.close, root)

        def open_file(name, mode):
            return files.enter_context(
                open(name, mode, 0, opener=functools.partial(os.open, dir_fd=root)))

        lock = open_file("lock", "wb")
        if is_detached_first:
            run_command("umount", "--lazy", cluster.mounts[0])
            # Unlike a create, this open waits for the node's new mount, which syncfs would block.
            open_file("lock", "r+b")
        target = open_file("target", "w+b")
        target.truncate(mmap.PAGESIZE)
        mapping = files.enter_context(mmap.mmap(target.fileno(), 0))
        mapping[0] = 1
        if not is_detached_first:
            run_command("umount", "--lazy", cluster.mounts[0])
        fcntl.flock(lock, fcntl.LOCK_EX)
        read_count = count_reads(cluster)
        if call == "syncfs":
            assert libc.syncfs(lock.fileno()) == 0
        else:
            fcntl.flock(lock, fcntl.LOCK_UN)
        assert mapping[0] == 1
        assert count_reads(cluster) == read_count


@pytest.mark.xfail(reason="fuse_file_mmap detaches the pinned page",
                   raises=AssertionError)
def test_io_uring_read_into_mapping_survives_second_mmap(cluster):
    contents = os.urandom(mmap.PAGESIZE)
    (cluster.mounts[1] / "source").write_bytes(contents)
    (cluster.mounts[0] / "target").write_bytes(bytes(len(contents)))
    with (open(cluster.mounts[1] / "source", "r+b") as source,
          open(cluster.mounts[0] / "target", "r+b") as target,
          mmap.mmap(target.fileno(), 0) as mapping,
          concurrent.futures.ThreadPoolExecutor(1) as executor):
        assert mapping[0] == 0
        # Only the first request polls the file before it pins its buffer.
        run_io_uring_request(IORING_OP_READ, source.fileno(), bytearray(1))
        with cluster.keep_nodes_paused(1):
            read = executor.submit(run_io_uring_request, IORING_OP_READ, source.fileno(), mapping)
            concurrent.futures.wait([read], timeout=0.3)
            mmap.mmap(target.fileno(), 0).close()
        assert read.result(60) == len(contents)
        assert mapping[:] == contents


def test_watchdog_drops_no_page_just_after_a_join(cluster):
    """It drops pages every 0.5 s until it learns of the lease."""
    for index in range(4):
        cluster.stop_node(2)
        cluster.start_node(2)
        with open(cluster.mounts[2] / f"image{index}", "w+b") as file:
            file.truncate(mmap.PAGESIZE)
            time.sleep(0.02)
            with mmap.mmap(file.fileno(), 0) as mapping:
                assert mapping[0] == 0
                time.sleep(0.6)
                assert mapping[0] == 0
        assert cluster.get_metrics(2)["fuse_read_requests_total"] == 1
