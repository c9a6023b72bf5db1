"""Reads of a file that grows on this node or a peer return all closed bytes, and no padding."""

import multiprocessing
import os
import time

import pytest

RECORD = b"x" * 16
DURATION_SECONDS = 4


def run_in_processes(functions):
    """Threads would rarely be in the kernel together. Returns the exit codes."""
    processes = [multiprocessing.Process(target=function) for function in functions]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return [process.exitcode for process in processes]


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
