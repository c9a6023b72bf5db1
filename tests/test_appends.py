"""An O_APPEND call is atomic across nodes, also when the kernel splits it into several requests."""

import collections
import errno
import functools
import mmap
import multiprocessing
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from posix_support import MIB, get_errno, requires_root, run_in_processes

pytestmark = requires_root
LETTERS = (b"a", b"b", b"c")


def append_concurrently(directories, record_count, segment_count, segment_size, flags=0):
    """Returns how many records consist of each set of bytes."""
    barrier = multiprocessing.Barrier(len(LETTERS), timeout=60)
    record_size = segment_count * segment_size

    def append_records(directory, letter):
        descriptor = os.open(directory / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND | flags)
        barrier.wait()
        for _ in range(record_count):
            assert os.writev(descriptor, [letter * segment_size] * segment_count) == record_size
        barrier.wait()  # The first to finish stays idle with its descriptor open.
        os.close(descriptor)

    # Two of the writers share a node.
    writers = map(functools.partial, [append_records] * 3, directories[:2] * 2, LETTERS)
    assert run_in_processes(writers) == [0] * len(LETTERS)
    with open(directories[2] / "log", "rb") as log:
        return collections.Counter(b"".join(letter for letter in LETTERS if letter in record)
                                   for record in iter(lambda: log.read(record_size), b""))


@pytest.mark.parametrize("record_count,segment_count,segment_size,flags", [
    (1000, 257, 1, 0), (500, 1024, 10, 0), (100, 300, 10, os.O_DSYNC), (20, 1, 3 * MIB, 0),
    (2, 1, 40 * MIB, 0)])
def test_split_appends_are_not_torn(directories, record_count, segment_count, segment_size, flags):
    counts = append_concurrently(directories, record_count, segment_count, segment_size, flags)
    assert counts == dict.fromkeys(LETTERS, record_count)


def write_with_stalled_request(create_cluster, mode, peer_data):
    """A peer writes between the two requests of a `writev`. Returns its count and the contents."""
    cluster = create_cluster(4, settings={"3:has_disk": False})
    path, peer_path = (mount / "log" for mount in cluster.mounts[:2])
    (cluster.mounts[0] / "source").write_bytes(b"a")
    with (open(cluster.mounts[3] / "source", "rb") as source,
          mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as stalling_segment,
          mmap.mmap(-1, MIB) as first_segment,
          open(path, mode) as log, ThreadPoolExecutor(1) as pool):
        with cluster.keep_nodes_paused(3):
            call = pool.submit(os.writev, log.fileno(), [first_segment, stalling_segment])
            wait_until(lambda: peer_path.stat().st_size == MIB)
            with open(peer_path, mode) as peer_log:
                peer_log.write(peer_data)
        byte_count = call.result()
        assert stalling_segment[:] == b"a"
    return byte_count, path.read_bytes()


def test_append_that_stalls_between_requests_is_short_and_does_not_block_peer(create_cluster):
    assert write_with_stalled_request(create_cluster, "ab", b"b") == (MIB, bytes(MIB) + b"b")


@pytest.mark.parametrize("peer_size", [MIB, MIB + 1])
def test_write_that_stalls_between_requests_is_short_after_peer_write(create_cluster, peer_size):
    peer_data = b"b" * peer_size
    assert write_with_stalled_request(create_cluster, "wb", peer_data) == (MIB, peer_data)


@pytest.mark.xfail(raises=AssertionError, reason="the node gives up the lock after 1 s")
@pytest.mark.parametrize("mode", ["ab", "wb"])
def test_write_that_stalls_between_requests_is_complete_and_atomic(create_cluster, mode):
    data, peer_data = bytes(MIB) + b"a", b"b" * (MIB + 1)
    byte_count, contents = write_with_stalled_request(create_cluster, mode, peer_data)
    assert byte_count == len(data)
    assert contents in ((data + peer_data, peer_data + data) if mode == "ab" else (data, peer_data))


def test_kernel_refuses_copy_calls_that_would_append(shared_cluster):
    """The node could not tell where such a call ends."""
    directory = shared_cluster.mounts[0]
    (directory / "record").write_bytes(b"record")
    pipe_reader, pipe_writer = os.pipe()
    with (open(directory / "record", "rb") as source, open(directory / "copies", "ab") as log,
          open(pipe_reader, "rb"), open(pipe_writer, "wb", 0) as pipe):
        pipe.write(b"record")
        assert get_errno(os.sendfile, log.fileno(), source.fileno(), 0, 6) == errno.EINVAL
        assert get_errno(os.splice, pipe_reader, log.fileno(), 6) == errno.EINVAL
        assert get_errno(os.copy_file_range, source.fileno(), log.fileno(), 6) == errno.EBADF
