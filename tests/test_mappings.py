"""The write-back of a mapped page undoes no other change, and a mapping covers the file's size."""

import contextlib
import ctypes
import fcntl
import functools
import mmap
import multiprocessing
import os
import signal
import subprocess
import time

import pytest

from local_cluster import is_process_running, wait_until
from posix_support import allocate_range, call_libc, libc, requires_root, run_in_processes
from remote_interpreter import RemoteInterpreter

RECORD = b"x" * 16
PAGE_SIZE = mmap.PAGESIZE
MS_SYNC = 4
DIRTY_FIRST_BYTE = "(mapping := mmap.mmap(file.fileno(), 0)).write(b'M')"


def write_byte(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"P", offset)


def test_write_and_mapped_store_to_one_page_both_survive(directories):
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    slot_count, size = 1024, len(RECORD)
    local_path.write_bytes(bytes(2 * size * slot_count))
    barrier = multiprocessing.Barrier(2, timeout=60)

    def store_records():
        with open(local_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            for offset in range(0, len(mapping), 2 * size):
                barrier.wait()
                for _ in range(20):
                    mapping[offset:offset + size] = RECORD
                    time.sleep(0)

    def write_records():
        with open(local_path, "r+b") as file:
            for index in range(slot_count):
                barrier.wait()
                os.pwrite(file.fileno(), RECORD, (2 * index + 1) * size)

    assert not any(run_in_processes([store_records, write_records]))
    assert peer_path.read_bytes() == RECORD * 2 * slot_count


@pytest.mark.parametrize("change", ["append", "punch"])
def test_change_survives_write_back_at_unmap(directories, change):
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    size, punch_hole_mode = 4000 if change == "punch" else 1, 3
    local_path.write_bytes(b"x" * size)
    is_finished = multiprocessing.Event()

    def dirty_first_page():
        with open(local_path, "r+b") as file:
            while not is_finished.is_set():
                with mmap.mmap(file.fileno(), 1) as mapping:
                    mapping[0] = ord("x")

    def change_each_byte():
        with contextlib.ExitStack() as cleanup, open(local_path, "a+b", buffering=0) as file:
            cleanup.callback(is_finished.set)
            for offset in range(1, 2000):
                if change == "append":
                    file.write(b"y")
                else:
                    allocate_range(file.fileno(), punch_hole_mode, offset, 1)

    assert not any(run_in_processes([dirty_first_page, change_each_byte]))
    assert peer_path.read_bytes()[:2000] == b"x" + (b"y" if change == "append" else b"\0") * 1999


def test_truncating_open_survives_write_back(directories):
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    barrier = multiprocessing.Barrier(2, timeout=60)
    race_count = 300

    def write_back_page():
        for _ in range(race_count):
            local_path.write_bytes(b"o" * PAGE_SIZE)
            with open(local_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                mapping[0] = ord("M")
                barrier.wait()
                time.sleep(0)
            barrier.wait()
            if (contents := peer_path.read_bytes()) != b"new":
                barrier.abort()
                pytest.fail(f"size={len(contents)} prefix={contents[:4]!r}")

    def rewrite_file():
        for _ in range(race_count):
            barrier.wait()
            local_path.write_bytes(b"new")
            barrier.wait()

    assert not any(run_in_processes([write_back_page, rewrite_file]))


@pytest.mark.parametrize("writer_index", [0, 1])
def test_mapping_covers_fstat_size_of_growing_file(directories, writer_index):
    paths = [directory / "log" for directory in directories]
    paths[0].write_bytes(b"x" * PAGE_SIZE)
    is_finished = multiprocessing.Event()

    def append_pages():
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(is_finished.set)
            for _ in range(1500):
                with open(paths[writer_index], "ab") as file:
                    file.write(b"x" * PAGE_SIZE)

    def read_last_byte():
        while not is_finished.is_set():
            with open(paths[0], "rb") as file:
                offset = os.fstat(file.fileno()).st_size - PAGE_SIZE
                with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ, offset=offset) as mapping:
                    assert mapping[-1] == ord("x")

    assert not any(run_in_processes([append_pages, *[read_last_byte] * 3]))


@pytest.mark.parametrize("is_fenced", [False, True], ids=["member", "fenced"])
def test_write_back_fails_if_peer_has_changed_its_page_or_its_file_during_fence(cluster, is_fenced):
    local, peer, _ = cluster.mounts
    for name in ("same_page", "other_page"):
        (peer / name).write_bytes(b"o" * (PAGE_SIZE + 1))
    with (RemoteInterpreter(local / "same_page") as conflicting,
          RemoteInterpreter(local / "other_page") as disjoint):
        for process in (conflicting, disjoint):
            assert process.evaluate_expression(DIRTY_FIRST_BYTE) == "1"
        with cluster.keep_nodes_paused(*[0] * is_fenced):
            write_byte(peer / "same_page", 1)
            write_byte(peer / "other_page", PAGE_SIZE)
        results = [process.evaluate_expression("mapping.flush()")
                   for process in (conflicting, disjoint)]
        assert (peer / "same_page").read_bytes()[:2] == b"oP"
        assert (peer / "other_page").read_bytes()[::PAGE_SIZE] == (b"oP" if is_fenced else b"MP")
        assert results == ["EIO", "EIO" if is_fenced else "None"]
        assert disjoint.evaluate_expression("file.close()") == results[1]
        assert conflicting.evaluate_expression("file.close()") == "EIO"
    with RemoteInterpreter(local / "same_page") as successor:
        assert successor.evaluate_expression(f"{DIRTY_FIRST_BYTE}, mapping.flush()") == "(1, None)"
    assert (peer / "same_page").read_bytes()[:2] == b"MP"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all pages have one version")
def test_store_survives_write_of_peer_to_other_page_during_fence(cluster):
    local_path, peer_path, _ = (mount / "image" for mount in cluster.mounts)
    peer_path.write_bytes(b"o" * (PAGE_SIZE + 1))
    with RemoteInterpreter(local_path) as mapper:
        mapper.evaluate_expression(DIRTY_FIRST_BYTE)
        with cluster.keep_nodes_paused(0):
            write_byte(peer_path, PAGE_SIZE)
        result = mapper.evaluate_expression("mapping.flush()")
    assert (result, peer_path.read_bytes()[::PAGE_SIZE]) == ("None", b"MP")


@pytest.mark.parametrize("truncated_size", [0, 1])
def test_write_back_after_fence_undoes_no_truncation(cluster, truncated_size):
    local, peer, _ = cluster.mounts
    zeros = bytes(PAGE_SIZE)
    (peer / "image").write_bytes(zeros)
    with RemoteInterpreter(local / "image") as job:
        store = "(mapping := mmap.mmap(file.fileno(), 0)).write(b'MM')"
        assert job.evaluate_expression(store) == "2"
        with cluster.keep_nodes_paused(0):
            for size in (truncated_size, PAGE_SIZE):
                os.truncate(peer / "image", size)
        job.evaluate_expression("mapping.flush()")
    assert (peer / "image").read_bytes()[1:] == zeros[1:]
    with RemoteInterpreter(local / "image") as successor:
        assert successor.evaluate_expression(DIRTY_FIRST_BYTE) == "1"
        (peer / "image").chmod(0o600)
        assert successor.evaluate_expression("mapping.flush()") == "None"


@pytest.mark.parametrize("change", ["chmod", "write", "punch"])
def test_live_mapper_keeps_its_stores_across_fence_unless_peer_has_written(cluster, change):
    local_path, peer_path, _ = (mount / "image" for mount in cluster.mounts)
    zeros, punch_hole_mode = bytes(PAGE_SIZE), 3
    peer_path.write_bytes(zeros)
    with RemoteInterpreter(local_path) as job:
        assert job.evaluate_expression(DIRTY_FIRST_BYTE) == "1"
        with cluster.keep_nodes_paused(0), open(peer_path, "r+b") as file:
            peer_path.chmod(0o600)  # Waits for the fence.
            if change == "write":
                file.write(zeros)
            elif change == "punch":
                allocate_range(file.fileno(), punch_hole_mode, 0, PAGE_SIZE)
        result = job.evaluate_expression("mapping.flush()"), peer_path.read_bytes()[:1]
        assert result == (("None", b"M") if change == "chmod" else ("EIO", b"\0"))


@pytest.mark.parametrize("has_rerun", [False, True])
def test_killed_mapper_keeps_its_stores_across_fence_unless_peer_has_written(cluster, has_rerun):
    local, peer, _ = cluster.mounts
    (peer / "image").write_bytes(bytes(PAGE_SIZE))
    with RemoteInterpreter(local / "image") as job:
        assert job.evaluate_expression(DIRTY_FIRST_BYTE) == "1"
        with cluster.keep_nodes_paused(0):
            job.process.kill()
            (peer / "image").chmod(0o600)  # Waits for the fence.
            with open(peer / "image", "r+b") as file:
                file.write(bytes(PAGE_SIZE * has_rerun))
    assert (local / "image").read_bytes()[:1] == (b"\0" if has_rerun else b"M")


@pytest.mark.parametrize("is_prefaulted", [False, True])
def test_killed_worker_of_live_opener_undoes_no_write_after_fence(cluster, is_prefaulted):
    if is_prefaulted and tuple(map(int, os.uname().release.split(".")[:2])) < (6, 16):
        pytest.skip("the exit of a mapper does not wait for the write-back")
    local, peer, _ = cluster.mounts
    (peer / "image").write_bytes(bytes(PAGE_SIZE))
    with RemoteInterpreter(local / "image") as supervisor:
        if is_prefaulted:
            assert supervisor.evaluate_expression("(view := mmap.mmap(file.fileno(), 0))[0]") == "0"
        # Only the worker replies. The supervisor's next close would write the page back.
        fork = f"signal.pause() if os.fork() else {DIRTY_FIRST_BYTE} and os.getpid()"
        worker_id = int(supervisor.evaluate_expression(fork))
        with cluster.keep_nodes_paused(0):
            os.kill(worker_id, signal.SIGKILL)
            with open(peer / "image", "r+b") as file:
                file.write(bytes(PAGE_SIZE))
        wait_until(lambda: not is_process_running(worker_id))
        assert (peer / "image").read_bytes()[:1] == b"\0"


def test_write_back_undoes_no_write_while_peer_changes_mode(directories):
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    local_path.write_bytes(bytes(PAGE_SIZE))
    write_count = 1500
    is_finished = multiprocessing.Event()

    def store_first_byte():
        with open(local_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            while not is_finished.is_set():
                mapping[0] ^= 1
                time.sleep(0.0001)

    def change_mode():
        while not is_finished.wait(0.001):
            peer_path.chmod(peer_path.stat().st_mode ^ 0o020)

    def write_each_byte():
        with contextlib.ExitStack() as cleanup, open(local_path, "r+b") as file:
            cleanup.callback(is_finished.set)
            for offset in range(1, write_count + 1):
                os.pwrite(file.fileno(), b"w", offset)

    assert not any(run_in_processes([store_first_byte, change_mode, write_each_byte]))
    assert peer_path.read_bytes().count(b"w") == write_count


@pytest.mark.parametrize("fault", ["pause", "stop"])
def test_sendfile_returns_no_old_page_without_lease(cluster, fault):
    peer_path, _, local_path = (mount / "asset" for mount in cluster.mounts)
    for path in (peer_path, peer_path.with_name("dirty")):
        path.write_bytes(b"old")
    read_file = "os.read((pipe := os.pipe())[0], os.sendfile(pipe[1], file.fileno(), 0, 3))"
    with (RemoteInterpreter(local_path.with_name("dirty")) as writer,
          RemoteInterpreter(local_path, "rb") as reader):
        assert writer.evaluate_expression(DIRTY_FIRST_BYTE) == "1"  # It blocks its file's drop.
        assert reader.evaluate_expression(read_file) == "b'old'"
        if fault == "stop":
            cluster.stop_node(2)
        with cluster.keep_nodes_paused(*[2] * (fault == "pause")):
            write_byte(peer_path, 0)
            reader.send_expression(read_file)
            result = reader.read_result(1)
        assert (result or reader.read_result()) in ("b'Pld'", "EIO", "ENOTCONN")
        if fault == "pause":
            assert writer.evaluate_expression("mapping.flush()") == "None"
    assert peer_path.with_name("dirty").read_bytes() == b"Mld"


def test_mapping_with_dirty_page_returns_no_old_page_without_lease(cluster):
    peer_path, _, local_path = (mount / "asset" for mount in cluster.mounts)
    peer_path.write_bytes(b"o" * (PAGE_SIZE + 1))
    with RemoteInterpreter(local_path) as process:
        assert process.evaluate_expression(f"{DIRTY_FIRST_BYTE}, mapping[-1:]") == "(1, b'o')"
        with cluster.keep_nodes_paused(2):
            write_byte(peer_path, PAGE_SIZE)
            process.send_expression("mapping[-1:]")
            assert process.read_result(1) != "b'o'"


def test_mapping_with_scattered_dirty_pages_returns_no_old_page_without_lease(cluster):
    peer_path, _, local_path = (mount / "asset" for mount in cluster.mounts)
    stride, dirty_count = 37 * PAGE_SIZE, 8
    changed_offset = 5 * stride + PAGE_SIZE
    peer_path.write_bytes(b"o" * stride * dirty_count)
    with RemoteInterpreter(local_path) as process:
        process.evaluate_expression("len((mapping := mmap.mmap(file.fileno(), 0))[:])")
        store = f"mapping.__setitem__(slice(None, None, {stride}), b'M' * {dirty_count})"
        assert process.evaluate_expression(store) == "None"
        with cluster.keep_nodes_paused(2):
            write_byte(peer_path, changed_offset)
            process.send_expression(f"chr(mapping[{changed_offset}])")
            result = process.read_result(1)
        assert (result or process.read_result()) in ("'P'", "")  # SIGBUS ends the output.


@pytest.mark.xfail(reason="each dirty page blocks one of 768 threads", raises=AssertionError,
                   strict=True)
def test_mapping_with_thousands_of_dirty_pages_keeps_no_old_page_without_lease(cluster):
    peer_path, _, local_path = (mount / "asset" for mount in cluster.mounts)
    stride, dirty_count = 2 * PAGE_SIZE, 4096
    peer_path.write_bytes(b"o" * stride * dirty_count)
    local_path.with_name("other").touch()
    with open(local_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        residency = ctypes.create_string_buffer(2 * dirty_count)
        mapping.read()
        mapping[::stride] = b"M" * dirty_count
        with cluster.keep_nodes_paused(2):
            peer_path.with_name("other").unlink()  # Waits for the fence.
            call_libc("mincore", address, ctypes.c_size_t(len(mapping)), residency)
    if not all(flags & 1 for flags in residency.raw[::2]):  # A dirty page cannot be dropped.
        pytest.skip("the kernel wrote the pages back before the pause")
    assert sum(flags & 1 for flags in residency.raw[1::2]) == 0


def test_lost_file_lock_drops_stores_through_another_descriptor(cluster):
    local_path, peer_path, _ = (mount / "table" for mount in cluster.mounts)
    peer_path.write_bytes(b"old")
    with RemoteInterpreter(local_path) as holder, RemoteInterpreter(peer_path) as successor:
        take_lock = "fcntl.flock(locked := open(path), fcntl.LOCK_EX)"
        assert holder.evaluate_expression(f"{take_lock}, {DIRTY_FIRST_BYTE}") == "(None, 1)"
        with cluster.keep_nodes_paused(0):
            assert successor.evaluate_expression(take_lock) == "None"
        for expression in ("mapping.flush()", "file.write(b'late')"):
            assert holder.evaluate_expression(expression) == "EIO"
        # A new mapping fills the page again, which the old one can then store to.
        with RemoteInterpreter(local_path) as reader:
            first_byte = "(mapping := mmap.mmap(file.fileno(), 0))[:1]"
            assert reader.evaluate_expression(first_byte) == "b'o'"
            assert holder.evaluate_expression("mapping.write(b'M'), mapping.flush()") == "EIO"
    assert [path.read_bytes() for path in (peer_path, local_path)] == [b"old"] * 2


@requires_root
@pytest.mark.xfail(reason="an aborted connection takes no notification", raises=AssertionError)
def test_mapping_returns_no_old_page_after_forced_unmount(cluster):
    peer_path, _, local_path = (mount / "asset" for mount in cluster.mounts)
    peer_path.write_bytes(b"old")
    with RemoteInterpreter(local_path, "rb") as process:
        process.evaluate_expression(
            "(mapping := mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))[:]")
        subprocess.run(["umount", "-f", cluster.mounts[2]], timeout=60)  # Aborts, and gives EBUSY.
        write_byte(peer_path, 0)
        assert process.evaluate_expression("mapping[:]") != "b'old'"


def store_in_first_page(descriptor, offset, data):
    """The mmap module would first call fstat, which gives the kernel the present size."""
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, PAGE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                        descriptor, ctypes.c_int64(0))
    ctypes.memmove(address + offset, data, len(data))
    call_libc("msync", ctypes.c_void_p(address), PAGE_SIZE, MS_SYNC)
    call_libc("munmap", ctypes.c_void_p(address), PAGE_SIZE)


@pytest.mark.parametrize("extend_file", [
    lambda descriptor, offset, size: allocate_range(descriptor, 0, offset, size),
    lambda descriptor, offset, size: os.pwrite(descriptor, b"\0", offset + size - 1)],
    ids=["fallocate", "pwrite"])
def test_locked_stores_into_growing_page_are_kept(directories, extend_file):
    record_size, record_count, file_count = 100, 40, 40
    next_number = multiprocessing.Value("i", 0)

    def store_records(directory):
        open_file = functools.cache(
            lambda index: os.open(directory / str(index), os.O_CREAT | os.O_RDWR))
        while True:
            with next_number.get_lock():
                file_index, record_index = divmod(next_number.value, record_count)
                next_number.value += 1
            if file_index >= file_count:
                return
            descriptor, offset = open_file(file_index), record_index * record_size
            fcntl.lockf(descriptor, fcntl.LOCK_EX, record_size, offset)
            extend_file(descriptor, offset, record_size)
            store_in_first_page(descriptor, offset, bytes([record_index + 1]) * record_size)
            fcntl.lockf(descriptor, fcntl.LOCK_UN, record_size, offset)

    exit_codes = run_in_processes([functools.partial(store_records, directory)
                                   for directory in directories * 2])
    assert exit_codes == [0] * len(exit_codes)
    expected_contents = b"".join(bytes([index + 1]) * record_size for index in range(record_count))
    assert [path.name for path in directories[0].iterdir()
            if path.read_bytes() != expected_contents] == []
