"""The kernel's caches never show one mount a state that another mount has replaced."""

import contextlib
import mmap
import multiprocessing
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from background_load import keep_creating_files
from local_cluster import FULL_TIMEOUT_AGE, wait_until
from posix_support import NOBODY, cache_name, requires_root


def create_directory(cluster, name):
    """Returns the new directory's path on each mount."""
    (cluster.mounts[0] / name).mkdir()
    return [mount / name for mount in cluster.mounts]


@pytest.mark.parametrize("idle_seconds,round_count", [(0, 200), (0.03, 10), (FULL_TIMEOUT_AGE, 1)])
def test_open_after_close_sees_every_change(cluster, idle_seconds, round_count):
    writer, reader, _ = (directory / "frame" for directory in create_directory(cluster, "shot"))

    def check_contents(expected):
        """Checks at once, and again after an idle period, which fills the reader's caches."""
        for delay in (0, idle_seconds):
            time.sleep(delay)
            assert reader.exists() == (expected is not None)
            if expected is not None:
                assert reader.stat().st_size == len(expected)
                assert reader.read_bytes() == expected
        cache_name(reader)

    check_contents(None)
    for _ in range(round_count):
        for size in (3, 70000, 70000):
            contents = os.urandom(size)
            writer.write_bytes(contents)
            check_contents(contents)
        writer.with_suffix(".tmp").write_bytes(b"replacement")
        writer.with_suffix(".tmp").rename(writer)
        check_contents(b"replacement")
        writer.unlink()
        check_contents(None)


def test_warm_reads_and_misses_are_served_by_the_kernel(cluster):
    writer, reader, _ = create_directory(cluster, "assets")
    (writer / "texture").write_bytes(b"t" * 100000)
    time.sleep(FULL_TIMEOUT_AGE)
    (reader / "texture").read_bytes()

    def read_repeatedly():
        for _ in range(500):
            assert (reader / "texture").read_bytes() == b"t" * 100000
            assert not (reader / "absent").exists()

    def miss_repeatedly():
        assert not any((reader / "absent").exists() for _ in range(500))

    counters = cluster.measure_counters(1, read_repeatedly)
    assert counters["fuse_read_requests_total"] == 0
    # Each open looks up the file, but neither its directory nor the absent name.
    assert counters["fuse_lookup_requests_total"] < 500 + 50
    assert cluster.measure_counters(1, miss_repeatedly)["fuse_lookup_requests_total"] < 50


def test_name_of_unread_file_is_cached_until_peer_replaces_it(cluster):
    writer, reader, _ = create_directory(cluster, "shot")
    for size in range(3):
        (writer / "next").write_bytes(b"f" * size)
        (writer / "next").rename(writer / "frame")
        assert (reader / "frame").stat().st_size == size
        time.sleep(FULL_TIMEOUT_AGE)
        counters = cluster.measure_counters(
            1, lambda: [(reader / "frame").stat() for _ in range(500)])
        assert counters["fuse_lookup_requests_total"] < 50
    assert cache_name(reader / "frame")
    (writer / "frame").unlink()
    assert not (reader / "frame").exists()


def test_cached_reads_send_no_request_and_see_a_later_append(cluster):
    writer, reader, _ = (directory / "texture" for directory in create_directory(cluster, "assets"))
    writer.write_bytes(b"t" * 100)
    read_count = 2000
    with reader.open("rb", buffering=0) as file:
        def read_repeatedly():
            assert all(os.pread(file.fileno(), 200, 0) == b"t" * 100 for _ in range(read_count))

        counters = cluster.measure_counters(1, read_repeatedly)
        assert counters["fuse_getattr_requests_total"] < read_count / 2
        for size in range(101, 110):
            with writer.open("ab") as log:
                log.write(b"t")
            assert os.pread(file.fileno(), 200, 0) == b"t" * size


def test_reads_of_published_frame_send_no_request_and_see_a_later_append(cluster):
    writer, reader, _ = (directory / "frame" for directory in create_directory(cluster, "shot"))
    writer.with_name("part").write_bytes(b"f")
    writer.with_name("part").rename(writer)
    read_count = 40  # Fewer than make any file quiet.
    with reader.open("rb", buffering=0) as file:
        counters = cluster.measure_counters(
            1, lambda: [os.pread(file.fileno(), 2, 0) for _ in range(read_count)])
        assert counters["fuse_getattr_requests_total"] < read_count / 2
        with writer.open("ab") as log:
            log.write(b"g")
        assert os.pread(file.fileno(), 2, 0) == b"fg"


def test_crossed_unlinks_of_cached_names_do_not_deadlock(cluster):
    directories = create_directory(cluster, "shot")[:2]
    barrier = threading.Barrier(2)

    def unlink_name(index):
        barrier.wait()
        (directories[index] / str(index)).unlink()

    for _ in range(8):
        for name in ("0", "1"):
            (directories[0] / name).touch()
        time.sleep(FULL_TIMEOUT_AGE)
        paths = [directory / name for directory in directories for name in ("0", "1")]
        assert all(map(cache_name, paths))
        pool = ThreadPoolExecutor(2)
        list(pool.map(unlink_name, (0, 1), timeout=30))
        assert not any(path.exists() for path in paths)
        directories[0].rmdir()
        directories[0].mkdir()


def test_entry_renamed_into_shared_directory_is_not_cached(cluster):
    quiet = create_directory(cluster, "quiet")
    shared = create_directory(cluster, "shared")
    with keep_creating_files(shared[1], shared[2]):
        for index in range(5):
            name = f"frame{index}"
            (quiet[0] / name).write_bytes(b"old")
            (shared[1] / "next").write_bytes(b"new")
            time.sleep(0.5)
            assert cache_name(quiet[0] / name)
            (quiet[0] / name).rename(shared[0] / name)
            (shared[1] / "next").rename(shared[1] / name)
            assert (shared[0] / name).read_bytes() == b"new"


def test_racing_opens_see_rewrite_with_same_size_and_mtime(cluster):
    writer, reader, _ = (mount / "texture" for mount in cluster.mounts)
    writer.touch()
    with ThreadPoolExecutor(4) as pool:
        for _ in range(60):
            contents = os.urandom(1 << 20)
            with writer.open("r+b") as file:
                file.write(contents)
            os.utime(writer, (1000, 1000))
            reads = [pool.submit(reader.read_bytes) for _ in range(4)]
            assert [read.result() == contents for read in reads] == [True] * 4


def open_as_nobody(path, stop):
    os.setgroups([])
    os.setgid(NOBODY)
    os.setuid(NOBODY)
    while not stop.is_set():
        try:
            with open(path, "wb") as file:
                assert os.fstat(file.fileno()).st_uid == NOBODY, "opened a root-only file"
            os.unlink(path)
        except PermissionError:
            pass


@requires_root
def test_create_that_races_with_peer_checks_permissions(cluster):
    directories = create_directory(cluster, "public")
    directories[0].chmod(0o1777)
    path = directories[0] / "private"
    stop = multiprocessing.Event()
    user = multiprocessing.Process(target=open_as_nobody, args=(directories[1] / path.name, stop))
    user.start()
    try:
        # Failed attempts do not count: thousands fit into one preemption of the other process.
        creation_count = 0
        while creation_count < 1500 and user.is_alive():
            with contextlib.suppress(FileExistsError):
                with open(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600), "wb") as file:
                    file.write(b"private")
                assert path.read_bytes() == b"private"
                path.unlink()
                creation_count += 1
    finally:
        stop.set()
        user.join()
    assert user.exitcode == 0


def test_racing_creates_open_one_file_and_appends_do_not_overlap(cluster):
    directories = create_directory(cluster, "logs")
    barrier = threading.Barrier(len(directories), timeout=30)

    def append_lines(index):
        for log_index in range(100):
            barrier.wait()
            with open(directories[index] / str(log_index), "a") as log:
                log.write(f"{index}\n")

    with ThreadPoolExecutor(len(directories)) as pool:
        list(pool.map(append_lines, range(len(directories))))
    for log_index in range(100):
        assert sorted((directories[0] / str(log_index)).read_text().split()) == ["0", "1", "2"]


def test_renamed_directory_keeps_working_directory_usable(cluster, monkeypatch):
    old = create_directory(cluster, "old")
    (old[0] / "frame").write_bytes(b"frame")
    with monkeypatch.context() as patch:
        patch.chdir(old[1])
        old[0].rename(cluster.mounts[0] / "new")
        assert os.listdir() == ["frame"]
        assert not old[1].exists()
        assert (cluster.mounts[1] / "new/frame").read_bytes() == b"frame"
        assert os.getcwd() == str(cluster.mounts[1] / "new")


def test_mapped_pages_follow_peer_and_stores_reach_peer(cluster):
    first, second, _ = (mount / "cache" for mount in cluster.mounts)
    first.write_bytes(b"a" * 20000)
    with second.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        assert mapping[:1] == b"a"
        with first.open("r+b") as peer_file:
            peer_file.write(b"b")
        wait_until(lambda: mapping[:1] == b"b")
        mapping[10000:10001] = b"c"
    assert first.read_bytes() == b"b" + b"a" * 9999 + b"c" + b"a" * 9999
