"""A file that keeps changing, on this node or a peer, causes no wrong answer and no lost write."""

import errno
import fcntl
import itertools
import multiprocessing
import os
import time

import pytest

from local_cluster import FULL_TIMEOUT_AGE
from posix_support import NOBODY, cache_name, get_errno, requires_root, run_in_processes

RECORD = b"x" * 16
DURATION_SECONDS = 4


@pytest.mark.parametrize("has_followers", [False, True], ids=["reopened", "followed"])
@pytest.mark.parametrize("writer_indexes", [[0], [1], [0, 1], [1, 2]], ids=str)
def test_reads_race_with_appends(directories, writer_indexes, has_followers):
    paths = [directory / "log" for directory in directories]
    paths[0].write_bytes(b"x")
    closed_size = multiprocessing.RawValue("q", 1)
    deadline = time.monotonic() + DURATION_SECONDS

    def append_records(path):
        while time.monotonic() < deadline:
            with open(path, "ab", buffering=0) as file:
                file.write(RECORD)
                size = os.fstat(file.fileno()).st_size
            closed_size.value = size

    def reopen_file():
        while time.monotonic() < deadline:
            offset = closed_size.value - 1
            with open(paths[0], "rb", buffering=0) as file:
                assert set(os.pread(file.fileno(), 4096, offset)) == set(RECORD)

    def follow_file(descriptor):
        offset = 0
        while time.monotonic() < deadline:
            data = os.pread(descriptor, 65536, offset)
            assert 0 not in data, f"offset={offset} data={data!r}"
            offset += len(data)
        assert offset > 0

    functions = [lambda path=paths[index]: append_records(path) for index in writer_indexes]
    functions += [reopen_file] * 2
    # Opened before the first append, so it reads through the page cache.
    with open(paths[0], "rb", buffering=0) as followed:
        if has_followers:
            functions += [lambda: follow_file(followed.fileno())] * 3
        assert not any(run_in_processes(functions))
    assert closed_size.value > 1


def poll_file(descriptor, deadline):
    while time.monotonic() < deadline:
        os.pread(descriptor, 4096, max(os.fstat(descriptor).st_size - 100, 0))


@pytest.mark.parametrize("change", ["grow", "shrink"])
def test_write_survives_new_size_from_peer(directories, change):
    """The kernel zeroes a cached page beyond each new size that a reader's request brings."""
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    local_path.write_bytes(RECORD)
    deadline = time.monotonic() + DURATION_SECONDS

    def write_records():
        size = len(RECORD)
        while time.monotonic() < deadline:
            size += 2 * len(RECORD) if change == "grow" else 0
            peer.truncate(size)
            os.pwrite(local.fileno(), RECORD, size)
            assert os.pread(peer.fileno(), len(RECORD), size) == RECORD

    with (open(local_path, "r+b", buffering=0) as local, open(peer_path, "a+b") as peer,
          open(local_path, "rb") as polled):
        pollers = [lambda: poll_file(polled.fileno(), deadline)] * 3
        assert not any(run_in_processes([write_records, *pollers]))


def test_file_lock_shows_growth_that_continues_outside_its_range(directories):
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    local_path.write_bytes(RECORD)
    written_size = multiprocessing.RawValue("q", len(RECORD))
    deadline = time.monotonic() + DURATION_SECONDS

    def append_records():
        with open(peer_path, "ab", buffering=0) as file:
            while time.monotonic() < deadline:
                written_size.value += file.write(RECORD)
                time.sleep(0.0003)

    def read_with_lock():
        while time.monotonic() < deadline:
            offset = written_size.value - len(RECORD)
            fcntl.lockf(local, fcntl.LOCK_SH, 1)
            assert os.pread(local.fileno(), len(RECORD), offset) == RECORD
            fcntl.lockf(local, fcntl.LOCK_UN, 1)

    with open(local_path, "rb") as local:
        pollers = [lambda: poll_file(local.fileno(), deadline)] * 2
        assert not any(run_in_processes([append_records, read_with_lock, *pollers]))


@requires_root
def test_open_sees_mode_and_smaller_size_while_file_keeps_changing(directories):
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    local_path.write_bytes(RECORD)
    deadline = time.monotonic() + DURATION_SECONDS

    def overwrite_file():
        while time.monotonic() < deadline:
            os.pwrite(busy.fileno(), b"y", 0)
            time.sleep(0.0003)

    def change_and_open_file():
        for step in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            size, is_readable = 1000 - step % 900, step % 2 == 0
            peer.truncate(size)
            os.fchmod(peer.fileno(), 0o644 if is_readable else 0o600)
            os.seteuid(NOBODY)
            assert get_errno(local_path.read_bytes) == (0 if is_readable else errno.EACCES)
            os.seteuid(0)
            peer.truncate(size - 1)
            with open(local_path, "rb", buffering=0) as file:
                assert file.seek(0, os.SEEK_END) == size - 1

    with (open(local_path, "rb") as polled, open(peer_path, "r+b") as peer,
          open(directories[2] / "table", "r+b") as busy):
        pollers = [lambda: poll_file(polled.fileno(), deadline)] * 2
        assert not any(run_in_processes([overwrite_file, change_and_open_file, *pollers]))


def test_link_count_stays_positive_while_second_name_is_removed(directories):
    kept_path, removed_path = (directories[0] / name for name in ("kept", "removed"))
    deadline = time.monotonic() + DURATION_SECONDS

    def link_and_unlink():
        while time.monotonic() < deadline:
            os.link(kept_path, removed_path)
            os.unlink(removed_path)

    def poll_link_count():
        while time.monotonic() < deadline:
            assert {os.fstat(file.fileno()).st_nlink, os.stat(kept_path).st_nlink} <= {1, 2}

    with open(kept_path, "wb") as file:
        assert not any(run_in_processes([link_and_unlink, *[poll_link_count] * 3]))


def test_file_is_cached_again_after_a_peer_has_changed_it(shared_cluster, directories):
    local, peer, _ = (directory / "asset" for directory in directories)
    peer.write_bytes(b"old")
    assert local.read_bytes() == b"old"
    peer.write_bytes(b"new contents")
    for _ in range(3):
        assert local.read_bytes() == b"new contents"
    read_count = shared_cluster.get_metrics(0)["fuse_read_requests_total"]
    assert local.read_bytes() == b"new contents"
    assert shared_cluster.get_metrics(0)["fuse_read_requests_total"] == read_count


def test_large_file_is_cached_at_first_open_after_peer_has_rewritten_it(shared_cluster,
                                                                        directories):
    local, peer, _ = (directory / "asset" for directory in directories)
    peer.write_bytes(b"old")
    time.sleep(FULL_TIMEOUT_AGE)
    cache_name(local)
    page, page_count = b"x" * 4096, 1024
    peer.write_bytes(page * page_count)

    def read_pages():
        with open(local, "rb", buffering=0) as file:
            assert all(file.read(len(page)) == page for _ in range(page_count))

    counters = shared_cluster.measure_counters(0, read_pages)
    assert counters["fuse_read_requests_total"] < page_count / 4
