"""A background load whose every call must succeed."""

import os
import random
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def generate_contents(name):
    generator = random.Random(name)
    return generator.randbytes(generator.choice((100, 20_000, 300_000)))


class PublishLoad:
    """While it is entered, each mount publishes, reads and deletes files in one directory."""

    def __init__(self, mounts):
        self._mounts = mounts
        self._directory = Path(tempfile.mkdtemp(dir=mounts[0])).name
        self._names = set()
        self._is_stopping = threading.Event()
        self._executor = ThreadPoolExecutor(len(mounts))

    def __enter__(self):
        self._writers = [self._executor.submit(self._publish_files, index)
                         for index in range(len(self._mounts))]
        return self

    def __exit__(self, *exception):
        self._is_stopping.set()
        for writer in self._writers:
            writer.result(timeout=60)
        self._executor.shutdown()

    def _publish_files(self, index):
        directory = self._mounts[index] / self._directory
        peer_directory = self._mounts[index - 1] / self._directory
        count = 0
        while not self._is_stopping.wait(0.01):
            count += 1
            name = f"{index}-{count}"
            (directory / f".{name}").write_bytes(generate_contents(name))
            (directory / f".{name}").rename(directory / name)
            assert (peer_directory / name).read_bytes() == generate_contents(name)
            if count % 2 == 0:
                (peer_directory / name).unlink()
            else:
                self._names.add(name)

    def verify_files(self, mount):
        """Checks that `mount` has exactly the files that were published and not deleted."""
        directory = mount / self._directory
        assert self._names and set(os.listdir(directory)) == self._names
        assert [name for name in self._names
                if (directory / name).read_bytes() != generate_contents(name)] == []
