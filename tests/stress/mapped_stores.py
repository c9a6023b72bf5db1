"""Stores through a mapping succeed and survive while others change the rest of the file."""

import itertools
import mmap
import multiprocessing
import os
import random

from .growing_files import append_records


def store_and_compare(mapping, offset, data, paths):
    mapping[offset:offset + len(data)] = data
    mapping.flush()
    with open(random.choice(paths), "rb", buffering=0) as file:
        stored_data = os.pread(file.fileno(), len(data), offset)
    assert stored_data == data, f"{file.name}: {offset=} {data=} {stored_data=}"


def create_page_per_process_workers(paths):
    worker_paths = [*paths, paths[0]]
    paths[0].write_bytes(bytes(mmap.PAGESIZE * len(worker_paths)))

    def store_to_page(page_index, path):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            for value in itertools.count():
                yield store_and_compare(mapping, page_index * mmap.PAGESIZE, b"%d" % value, paths)

    return list(itertools.starmap(store_to_page, enumerate(worker_paths)))


def create_last_byte_workers(paths):
    """Uses the last byte of a completed append, because a `write` in progress overrides a store."""
    appended_size = multiprocessing.RawValue("q", paths[0].write_bytes(b"x"))

    def count_appended_bytes():
        for size in append_records(paths[0], b"x" * 16):
            appended_size.value += size
            yield

    def store_last_byte():
        while True:
            offset = appended_size.value - 1
            with open(paths[0], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                yield store_and_compare(mapping, offset, b"y", paths)

    return [count_appended_bytes(), store_last_byte()]
