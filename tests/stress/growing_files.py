"""A file only grows, so every byte below a size that a reader has seen must be readable."""

import itertools
import mmap
import os

RECORD = b"x" * 3000


def read_mapped_byte(descriptor, offset):
    """Fails with SIGBUS if the kernel's size ends before the page of `offset`."""
    with mmap.mmap(descriptor, offset + 1, access=mmap.ACCESS_READ) as mapping:
        return mapping[offset:]


def read_with_sendfile(descriptor, offset):
    with open(os.memfd_create("target"), "rb") as target:
        os.sendfile(target.fileno(), descriptor, offset, 1)
        return os.pread(target.fileno(), 1, 0)


READERS = {
    "mmap": read_mapped_byte,
    "pread": lambda descriptor, offset: os.pread(descriptor, 1, offset),
    "sendfile": read_with_sendfile,
}


def append_records(path, record):
    for record_count in itertools.cycle([1, 1, 1, 10]):
        with open(path, "ab", buffering=0) as file:
            for _ in range(record_count):
                yield file.write(record)


def create_growth_workers(read_byte, writer_index, initial_size, paths):
    reader_path, writer_path = paths[0], paths[writer_index]
    writer_path.write_bytes(RECORD[:1] * initial_size)

    def read_last_byte(reads_per_open):
        size = 0
        while True:
            with open(reader_path, "rb", buffering=0) as file:
                for _ in range(reads_per_open):
                    previous_size, size = size, os.fstat(file.fileno()).st_size
                    assert size >= previous_size, f"size={size} previous_size={previous_size}"
                    last_byte = read_byte(file.fileno(), size - 1)
                    assert last_byte == RECORD[-1:], f"size={size} last_byte={last_byte}"
                    yield

    return [append_records(writer_path, RECORD), *map(read_last_byte, [1, 1, 1000])]
