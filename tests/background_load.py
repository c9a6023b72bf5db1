"""Loads that run in threads for the duration of a block. Every call must succeed."""

import contextlib
import functools
import os
import random
import tempfile
import threading
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path


@contextlib.contextmanager
def repeat_in_background(function, arguments, interval=0):
    """For each of `arguments`, a thread calls `function` with it, `interval` seconds apart."""
    is_stopping = threading.Event()

    def repeat_call(argument):
        while not is_stopping.wait(interval):
            function(argument)

    executor = ThreadPoolExecutor(len(arguments))
    futures = [executor.submit(repeat_call, argument) for argument in arguments]
    try:
        yield
    finally:
        is_stopping.set()
    for future in futures:
        future.result(timeout=60)
    executor.shutdown()


def keep_creating_files(*directories, size=0, interval=0):
    return repeat_in_background(
        lambda directory: (directory / f"load.{uuid.uuid4().hex}").write_bytes(bytes(size)),
        directories, interval)


def generate_contents(name):
    generator = random.Random(name)
    return generator.randbytes(generator.choice((100, 20_000, 300_000)))


def publish_file(directory, peer_directory, name, deletes_file):
    (directory / f".{name}").write_bytes(generate_contents(name))
    (directory / f".{name}").rename(directory / name)
    assert (peer_directory / name).read_bytes() == generate_contents(name)
    if deletes_file:
        (peer_directory / name).unlink()


class PublishLoad:
    """Each mount publishes files in one directory. Another reads them, and deletes half of them."""

    def __init__(self, mounts):
        self._mounts = mounts
        self._directory = Path(tempfile.mkdtemp(dir=mounts[0])).name
        self._names = set()
        self._file_counts = [0] * len(mounts)

    @contextlib.contextmanager
    def run_publishers(self):
        """The calls run in other processes. Otherwise a command that ends a stall would inherit a
        stalled descriptor, and wait in its close."""
        executor = ProcessPoolExecutor(len(self._mounts))
        executor.submit(int).result()  # Forks the workers before any thread starts.
        try:
            with repeat_in_background(functools.partial(self._publish_file, executor),
                                      range(len(self._mounts)), interval=0.01):
                yield
        finally:
            executor.shutdown(wait=False)

    def _publish_file(self, executor, index):
        self._file_counts[index] += 1
        name = f"{index}-{self._file_counts[index]}"
        deletes_file = self._file_counts[index] % 2 == 0
        executor.submit(publish_file, self._mounts[index] / self._directory,
                        self._mounts[index - 1] / self._directory, name, deletes_file).result()
        if not deletes_file:
            self._names.add(name)

    def verify_files(self, mount):
        """Checks that `mount` has exactly the files that were published and not deleted."""
        directory = mount / self._directory
        assert self._names and set(os.listdir(directory)) == self._names
        assert [name for name in self._names
                if (directory / name).read_bytes() != generate_contents(name)] == []
