"""One process sets a piece of state to successive versions, and readers on each node check it."""

import dataclasses
import errno
import itertools
import multiprocessing
import random
import reprlib
from collections.abc import Callable

from .harness import spin_randomly

VERSIONS_PER_NODE = 8


@dataclasses.dataclass
class Register:
    set_version: Callable  # (path, version)
    read_state: Callable  # (path)
    get_expected_state: Callable  # (version); the name of an errno if the read must fail.
    is_atomic: bool = True  # If not, a read that overlaps a change may return anything.
    fence_error: str = ""  # The name of the errno that a read on a fenced node may return.

    def create_workers(self, paths, fenced_path=None):
        """`paths` names one file through each mount. The node of `fenced_path` only reads."""
        started_version, completed_version = (multiprocessing.RawValue("q", 0) for _ in range(2))
        writer_paths = [path for path in paths if path != fenced_path]
        self.set_version(writer_paths[0], 0)

        def check_state(path):
            min_version = completed_version.value
            try:
                state = self.read_state(path)
            except OSError as error:
                state = errno.errorcode[error.errno]
            versions = range(min_version, started_version.value + 1)
            is_fence_error = self.fence_error and (path, state) == (fenced_path, self.fence_error)
            if (self.is_atomic or len(versions) == 1) and not is_fence_error:
                assert state in map(self.get_expected_state, versions), (
                    f"{path} has state {reprlib.repr(state)}, of no version in {versions}; the "
                    f"first has {reprlib.repr(self.get_expected_state(min_version))}")

        def change_state():
            for version in itertools.count(1):
                started_version.value = version
                self.set_version(writer_paths[version // VERSIONS_PER_NODE % len(writer_paths)],
                                 version)
                completed_version.value = version
                yield check_state(random.choice(writer_paths))
                spin_randomly(random.choice([0, 0, 0.001, 0.001, 0.02]))  # Caches need quiet time.

        def poll_state(path):
            while True:
                yield check_state(path)

        return [change_state(), *map(poll_state, [*paths, paths[0]])]
