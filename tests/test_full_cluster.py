"""Space reservations on real mounts."""

import errno
import itertools
import os
import shutil

import pytest

from local_cluster import wait_until
from posix_support import MIB, get_errno, run_in_parallel


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(3, disk_size="160M")


def fill_file(path, write_size):
    """Returns the bytes that `write` has accepted. A failure of `close` raises."""
    with path.open("ab", buffering=0) as file:
        while (error := get_errno(file.write, bytes(write_size))) == 0:
            pass
        assert error == errno.ENOSPC
        return file.tell()


def test_every_accepted_write_is_stored(small_cluster):
    mounts = small_cluster.mounts
    available_bytes = shutil.disk_usage(mounts[0]).free
    paths = [mounts[index % 3] / str(index) for index in range(9)]
    for path in paths:
        path.touch()
    sizes = run_in_parallel(fill_file, paths, [MIB >> (index % 5) for index in range(9)])
    small_cluster.kill_nodes(0, 1, 2)
    small_cluster.start()
    assert [len(path.read_bytes()) for path in paths] == sizes
    assert sum(sizes) > 0.95 * available_bytes
    small_cluster.check_file_system()


def test_freed_space_is_usable_at_once(small_cluster):
    writer, remover, _ = small_cluster.mounts
    available_bytes = shutil.disk_usage(writer).free
    for free_file in (os.unlink, lambda path: os.truncate(path, 0)):
        assert fill_file(writer / "cache", MIB) > 0.95 * available_bytes
        wait_until(lambda: shutil.disk_usage(writer).free < 2 * MIB)
        free_file(remover / "cache")
    assert fill_file(writer / "cache", MIB) > 0.95 * available_bytes


def test_metadata_growth_fails_and_removal_works(small_cluster):
    directory = small_cluster.mounts[0] / "shot"
    directory.mkdir()
    paths = [directory / str(index) for index in range(300)]
    for path in paths:
        path.touch()
    fill_file(small_cluster.mounts[1] / "fill", 64 * 1024)
    for grow in (lambda path: os.setxattr(path, "user.data", bytes(60_000)),
                 lambda path: os.symlink("x" * 4000, f"{path}.link"),
                 lambda path: path.write_bytes(bytes(8000))):
        errors = (get_errno(grow, path) for path in paths)
        assert next(itertools.dropwhile(lambda error: error == 0, errors)) == errno.ENOSPC
    paths[0].rename(directory / "published")
    shutil.rmtree(small_cluster.mounts[2] / "shot")
    (small_cluster.mounts[2] / "fill").unlink()
    small_cluster.check_file_system()
