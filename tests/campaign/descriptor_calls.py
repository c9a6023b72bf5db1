"""Recorded operations on descriptors that stay open: flushes, file locks and growing files."""

import contextlib
import fcntl
import operator
import os
import random
import struct
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .contents import (MIN_SIZE, MIXED, PARTIAL, generate_contents, identify_contents,
                       split_log)
from .file_calls import check_write_size, open_for_reading, read_to_end
from .history import Recorder
from .mappings import copy_memory, map_file
from .starvation import call_starved

GROWING_FILE_SIZE = 200_000
GROWTH_SECONDS = 0.3
FOLLOWER_CALLS = (operator.call, operator.call, call_starved)  # One for each thread.


def set_ofd_lock(descriptor: int, operation: int) -> None:
    lock_type = {fcntl.LOCK_SH: fcntl.F_RDLCK, fcntl.LOCK_EX: fcntl.F_WRLCK,
                 fcntl.LOCK_UN: fcntl.F_UNLCK}[operation]
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", lock_type, 0, 0, 0, 0))


# By the suffix of the path that they lock.
LOCK_FUNCTIONS: dict[str, Callable[[int, int], object]] = {
    ".flock": fcntl.flock, ".lockf": fcntl.lockf, ".ofd": set_ofd_lock}


def poll_contents(descriptor: int, deadline: float) -> str:
    """Reads each byte of a growing file once, as soon as it exists. Identifies what it read.

    Only an end of the file that it finds after `deadline` ends the polling early.
    """
    contents = bytearray()
    while len(contents) < GROWING_FILE_SIZE:
        chunk = os.pread(descriptor, 1 << 16, len(contents))
        if not chunk and time.monotonic() >= deadline:
            break
        contents += chunk
    return identify_contents(bytes(contents))


class DescriptorCalls:
    def __init__(self, recorder: Recorder) -> None:
        self._run = recorder.run_operation
        self._lock_descriptors: dict[str, int] = {}  # By path, oldest first.
        self._lock_open_times: dict[str, float] = {}

    def flush_file(self, path: str, version: str, uses_mapping: bool) -> Callable[[], object]:
        """Writes `path` and returns after `fsync` or `msync`. The result closes the file."""
        contents, resources = generate_contents(version), contextlib.ExitStack()

        def write_and_flush() -> None:
            descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
            resources.callback(os.close, descriptor)
            if uses_mapping:
                os.ftruncate(descriptor, len(contents))
                mapping = resources.enter_context(map_file(descriptor, is_writable=True))
                copy_memory(contents, mapping)
                mapping.flush()
            else:
                check_write_size(os.write(descriptor, contents), len(contents))
                os.fsync(descriptor)

        operation = self._run("msync" if uses_mapping else "fsync", path, write_and_flush,
                              version=version)
        if operation.error is not None:
            with contextlib.suppress(OSError):
                resources.close()
        return lambda: self._run("close", path, resources.close, open_time=operation.start)

    def append_under_lock(self, path: str, line: str) -> None:
        """Without O_APPEND, so that only the lock keeps the line from being overwritten.

        The result is an interval during which this process held the lock.
        """
        def append_line() -> list[float]:
            with self._lock_file(path, fcntl.LOCK_EX) as descriptor:
                lock_time = time.time()
                size = os.fstat(descriptor).st_size
                write_time = time.time()
                os.pwrite(descriptor, line.encode() + b"\n", size)
            return [lock_time, write_time]

        self._run("locked_append", path, append_line, line=line, **self._describe_descriptor(path))

    def read_under_lock(self, path: str) -> None:
        """Does nothing unless `append_under_lock` has left `path` open."""
        def read_lines() -> list[str]:
            with self._lock_file(path, fcntl.LOCK_SH) as descriptor:
                return split_log(read_to_end(descriptor))

        if path in self._lock_descriptors:
            self._run("read_log", path, read_lines, **self._describe_descriptor(path))

    def close_lock_descriptors(self, kept_count: int = 0) -> None:
        """Closes all but the newest `kept_count`."""
        while len(self._lock_descriptors) > kept_count:
            self._close_lock_descriptor(next(iter(self._lock_descriptors)))

    def grow_file(self, path: str, version: str, flags: int) -> None:
        """Publishes `path` in small writes for GROWTH_SECONDS, and the rest in one write."""
        contents = generate_contents(version)

        def write_pieces() -> None:
            descriptor = os.open(path, os.O_CREAT | flags, 0o644)
            try:
                offset, deadline = 0, time.monotonic() + GROWTH_SECONDS
                while offset < len(contents):
                    end = offset + random.randint(MIN_SIZE, 200)
                    offset += os.write(
                        descriptor, contents[offset:end if time.monotonic() < deadline else None])
            finally:
                os.close(descriptor)

        self._run("publish", path, write_pieces, version=version)

    def follow_file(self, path: str) -> Callable[[], object] | None:
        """Polls the end of `path` with several threads that share one descriptor.

        Returns None if the file cannot be opened. Otherwise the result reads the file again
        through the same descriptor, and closes it.
        """
        descriptors = []

        def poll_in_threads() -> str:
            descriptors.append(open_for_reading(path))
            deadline = time.monotonic() + GROWTH_SECONDS
            with ThreadPoolExecutor(len(FOLLOWER_CALLS)) as pool:
                results = set(pool.map(lambda call: call(poll_contents, descriptors[0], deadline),
                                       FOLLOWER_CALLS))
            return next((value for value in (MIXED, PARTIAL) if value in results), min(results))

        def read_again() -> str:
            with open(descriptors[0], "rb", buffering=0):
                return identify_contents(read_to_end(descriptors[0]))

        operation = self._run("follow", path, poll_in_threads)
        if not descriptors:
            return None
        return lambda: self._run("follow", path, read_again, open_time=operation.start)

    def _describe_descriptor(self, path: str) -> dict[str, float]:
        """A crash of the node fails a writable descriptor that an earlier operation has opened."""
        is_open = path in self._lock_descriptors
        return {"writable_since": self._lock_open_times[path]} if is_open else {}

    @contextlib.contextmanager
    def _lock_file(self, path: str, operation: int) -> Iterator[int]:
        if path not in self._lock_descriptors:
            self.close_lock_descriptors(kept_count=len(LOCK_FUNCTIONS))
            self._lock_open_times[path] = time.time()
            self._lock_descriptors[path] = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
        descriptor, set_lock = self._lock_descriptors[path], LOCK_FUNCTIONS[Path(path).suffix]
        try:
            set_lock(descriptor, operation)
            yield descriptor
            set_lock(descriptor, fcntl.LOCK_UN)
        except OSError:
            self._close_lock_descriptor(path)
            raise

    def _close_lock_descriptor(self, path: str) -> None:
        with contextlib.suppress(OSError):  # No acknowledged write depends on this close.
            os.close(self._lock_descriptors.pop(path))
