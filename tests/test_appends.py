"""An O_APPEND call is atomic across nodes, also when the kernel splits it into several requests."""

import collections
import functools
import multiprocessing
import os

import pytest

from posix_support import MIB, requires_root, run_in_processes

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
