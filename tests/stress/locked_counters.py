"""Processes on each node increment a counter under a file lock, through long-lived descriptors."""

import contextlib
import errno
import fcntl
import functools
import multiprocessing
import os

from campaign.mappings import copy_memory, map_file

COUNTER_SIZE = 8


def increment_with_pwrite(descriptor, *_):
    while True:
        value = int(os.pread(descriptor, COUNTER_SIZE, 0)) + 1
        os.pwrite(descriptor, b"%8d" % value, 0)
        yield value


def increment_size(descriptor, *_):
    while True:
        size = os.lseek(descriptor, 0, os.SEEK_END)
        yield size + os.write(descriptor, b"x") - COUNTER_SIZE


def increment_in_mapping(descriptor, _, run_sync):
    text = bytearray(COUNTER_SIZE)
    with map_file(descriptor, is_writable=True) as mapping:
        while True:
            copy_memory(mapping, text)
            copy_memory(b"%8d" % (int(text) + 1), mapping)
            run_sync(mapping.flush)
            yield int(text) + 1


def increment_in_other_mapping(_, path, run_sync):
    with open(path, "r+b") as file:
        yield from increment_in_mapping(file.fileno(), path, run_sync)


INCREMENTS = {"pwrite": increment_with_pwrite, "size": increment_size,
              "mapping": increment_in_mapping, "other_mapping": increment_in_other_mapping}


def create_counter_workers(increment_counter, lock_file, paths, fenced_path=None):
    """Only calls on `fenced_path` may fail, with EIO, apart from a sync that reports their loss.

    A peer can report one such increment twice: during the fence, and after its node has dropped it.
    """
    paths[0].write_bytes(b"%8d" % 0)
    worker_paths = [*paths, paths[0]]
    is_confirmed = multiprocessing.RawArray("b", 1 << 24)  # By value.
    last_values, attempt_counts = (multiprocessing.RawArray("q", len(worker_paths)) for _ in "12")
    error_counts, report_counts = (multiprocessing.RawArray("q", len(worker_paths)) for _ in "12")

    def sync_counter(index, path, sync_file):
        try:
            sync_file()  # fsync or msync. Fails if the lock was lost.
        except OSError as error:
            report_counts[index] += path != fenced_path
            # Each fenced worker may not have seen its error yet.
            max_loss_count = sum(error_counts) + worker_paths.count(fenced_path)
            if path == fenced_path or error.errno != errno.EIO or (
                    sum(report_counts) > 2 * max_loss_count):
                raise
            sync_counter(index, path, sync_file)

    def increment_until_error(index, path):
        run_sync = functools.partial(sync_counter, index, path)
        with (open(path, "r+b", buffering=0) as file,
              contextlib.closing(increment_counter(file.fileno(), path, run_sync)) as values):
            while True:
                min_value = max(last_values) + 1
                attempt_counts[index] += 1
                lock_file(file, fcntl.LOCK_EX)
                value = next(values)
                run_sync(lambda: os.fsync(file))
                lock_file(file, fcntl.LOCK_UN)
                max_value = sum(attempt_counts)
                assert min_value <= value <= max_value, f"{value=} {min_value=} {max_value=}"
                assert not is_confirmed[value], f"two increments have returned {value=}"
                is_confirmed[value], last_values[index] = True, value
                yield

    def repeat_increments(index, path):
        while True:
            try:
                yield from increment_until_error(index, path)
            except OSError as error:
                if (path, error.errno) != (fenced_path, errno.EIO):
                    raise
                error_counts[index] += 1

    return [repeat_increments(index, path) for index, path in enumerate(worker_paths)]
