"""A call races with the write-back of mapped pages, and must give the result of a local file."""

import contextlib
import mmap
import multiprocessing
import os
import random
import tempfile
import threading
from pathlib import Path

from posix_support import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range

from .harness import spin_randomly

FALLOC_FL_ZERO_RANGE = 16
MAX_DELAY_SECONDS = 0.0002
STORED_CONTENTS = b"m" * 6000


def call_with_descriptor(flags, function):
    def change_file(path):
        with open(os.open(path, flags), "rb", buffering=0) as file:
            function(file.fileno())

    return change_file


def shrink_and_grow(descriptor):
    os.ftruncate(descriptor, 10)
    os.ftruncate(descriptor, 9000)


CHANGES = {
    "o_trunc_and_gap": call_with_descriptor(
        os.O_WRONLY | os.O_TRUNC, lambda descriptor: os.pwrite(descriptor, b"new", 7000)),
    "truncate": lambda path: os.truncate(path, 50),
    "shrink_and_grow": call_with_descriptor(os.O_WRONLY, shrink_and_grow),
    "gap": call_with_descriptor(
        os.O_WRONLY, lambda descriptor: os.pwrite(descriptor, b"new", 7000)),
    "zero_range": call_with_descriptor(
        os.O_WRONLY, lambda descriptor: allocate_range(descriptor, FALLOC_FL_ZERO_RANGE, 50, 7000)),
    "punch_page": call_with_descriptor(os.O_WRONLY, lambda descriptor: allocate_range(
        descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096)),
    "copy_file_range": call_with_descriptor(
        os.O_RDWR, lambda descriptor: os.copy_file_range(descriptor, descriptor, 200, 0, 5900)),
}


def create_race_workers(change_file, paths):
    with tempfile.NamedTemporaryFile(dir="/var/tmp", buffering=0) as local_file:
        local_file.write(STORED_CONTENTS)
        change_file(Path(local_file.name))
        expected_contents = Path(local_file.name).read_bytes()
    barrier = multiprocessing.Barrier(2)

    def race_call(function):
        barrier.wait()
        spin_randomly(MAX_DELAY_SECONDS)
        function()
        barrier.wait()

    def write_back_pages():
        paths[0].write_bytes(b"o" * len(STORED_CONTENTS))
        with open(paths[0], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = STORED_CONTENTS
            race_call(random.choice([mapping.flush, mapping.close]))

    def change_and_compare():
        race_call(lambda: change_file(paths[0]))
        for path in paths[:2]:
            contents = path.read_bytes()
            assert contents == expected_contents, (
                f"{path} has {len(contents)} of {len(expected_contents)} bytes, and differs at "
                f"offset {len(os.path.commonprefix([contents, expected_contents]))}")

    def repeat_race(run_step):
        with contextlib.ExitStack() as cleanup, contextlib.suppress(threading.BrokenBarrierError):
            cleanup.callback(barrier.abort)  # Ends the other worker.
            while True:
                yield run_step()
                barrier.wait()

    return [repeat_race(write_back_pages), repeat_race(change_and_compare)]
