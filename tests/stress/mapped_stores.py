"""A store through a mapping survives, and so do concurrent changes to the rest of the file."""

import errno
import itertools
import mmap
import os
import random

from campaign.mappings import copy_memory
from posix_support import get_errno

from .growing_files import append_records


def store_and_compare(mapping, offset, data, paths):
    with memoryview(mapping)[offset:offset + len(data)] as destination:
        copy_memory(data, destination)
    mapping.flush()
    with open(random.choice(paths), "rb", buffering=0) as file:
        stored_data = os.pread(file.fileno(), len(data), offset)
    assert stored_data == data, f"{file.name}: {offset=} {data=} {stored_data=}"


def map_and_store(offset, paths):
    with open(paths[0], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        store_and_compare(mapping, offset % len(mapping), b"y", paths)


def create_page_per_process_workers(paths):
    worker_paths = [*paths, paths[0]]
    paths[0].write_bytes(bytes(mmap.PAGESIZE * len(worker_paths)))

    def store_to_page(page_index, path):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            for value in itertools.count():
                yield store_and_compare(mapping, page_index * mmap.PAGESIZE, b"%d" % value, paths)

    return list(itertools.starmap(store_to_page, enumerate(worker_paths)))


def create_last_byte_workers(paths):
    paths[0].write_bytes(b"x")

    def store_last_byte():
        while True:
            yield map_and_store(-1, paths)

    return [append_records(paths[0], b"x" * 16), store_last_byte()]


def create_peer_append_workers(paths):
    """A store to the page that a peer appends to may fail, but must not zero the appended bytes."""
    paths[0].write_bytes(b"x")

    def store_last_byte():
        while True:
            assert get_errno(map_and_store, -1, paths) in (0, errno.EIO)
            yield

    def read_contents(path):
        while True:
            offset = path.read_bytes().find(0)
            assert offset < 0, f"{path} has a zero at {offset=}"
            yield

    return [append_records(paths[1], b"x" * 16), store_last_byte(),
            *map(read_contents, [paths[0]] * 3)]
