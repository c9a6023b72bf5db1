#!/usr/bin/python3
"""On Debian 12's kernel, mapped stores are dropped without a peer or a fault.

Trigger: a node has cached pages in 4 GiB of files that are open with O_RDWR, counted in chunks of
256 KiB. A program stores to a further file, prefetches a page of it, and calls fsync.
Control: the other files have 0.1 GiB of such chunks.
"""

import mmap
import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, KIB, Program, Verdict, enter_preemptible_kernel, run_case

CHUNK_SIZE = 256 * KIB
INPUT_COUNT = 2 if IS_CONTROL else 101
INPUT_CHUNK_COUNT = 160
OUTPUT_CHUNK_COUNT = 224  # Together with the inputs, the 16,384 chunks that PageChecksums keeps.
ROUND_COUNT = 8


def open_sparse_file(path, chunk_count):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, chunk_count * CHUNK_SIZE)
    return descriptor


def prefetch_range(descriptor, offset, size):
    os.posix_fadvise(descriptor, offset, size, os.POSIX_FADV_WILLNEED)


def write_output(path):
    descriptor = open_sparse_file(path, OUTPUT_CHUNK_COUNT + 1)
    try:
        with mmap.mmap(descriptor, 0) as mapping:
            mapping.madvise(mmap.MADV_RANDOM)
            for index in range(OUTPUT_CHUNK_COUNT):
                mapping[index * CHUNK_SIZE] = 1
            prefetch_range(descriptor, OUTPUT_CHUNK_COUNT * CHUNK_SIZE, 1)
            os.fsync(descriptor)
    finally:
        os.close(descriptor)


def check_stores(cluster):
    for file_index in range(INPUT_COUNT):
        descriptor = open_sparse_file(cluster.mounts[0] / f"input{file_index}", INPUT_CHUNK_COUNT)
        for index in range(1, INPUT_CHUNK_COUNT, 2):
            prefetch_range(descriptor, index * CHUNK_SIZE - 1, 2)  # Touches two chunks.
    writer = Program(write_output=write_output, mount=cluster.mounts[0])
    for number in range(ROUND_COUNT):
        time.sleep(1)
        if error := writer.try_source(f"write_output(mount / 'output{number}')", 120).error:
            descriptor = os.open(cluster.mounts[1] / f"output{number}", os.O_RDONLY)
            lost_count = sum(
                os.pread(descriptor, 1, index * CHUNK_SIZE) != b"\1"
                for index in range(OUTPUT_CHUNK_COUNT)
            )
            print(*[line for line in cluster.read_log(0).splitlines() if "dropped" in line][:1])
            return Verdict(False, "no error", f"{error} and {lost_count} lost stores")
    return Verdict(True, "no error", f"none in {ROUND_COUNT} files")


enter_preemptible_kernel()
run_case(check_stores)
