"""The times of a directory that several nodes change."""

import os
import time

import pytest

from background_load import keep_creating_files
from local_cluster import wait_until
from posix_support import run_command

IDLE_SECONDS = 0.2  # Twice the time after which a directory counts as idle.
CACHE_SECONDS = 0.03  # Exceeds the kernel's timeout for the times of a shared directory.


@pytest.fixture
def shared_directories(directories):
    """Nodes 0 and 1 have just stopped changing the directory, and node 2 has it cached."""
    with keep_creating_files(*directories[:2]):
        for index in range(80):
            (directories[index % 2] / f"frame{index}").touch()
            directories[2].stat()
    return directories


def get_times(directory):
    status = directory.stat()
    return status.st_mtime_ns, status.st_ctime_ns


def count_settled_directories(cluster):
    return sum(cluster.get_metrics(node).get("fs_directories_settled_total", 0)
               for node in range(cluster.node_count))


def test_last_writer_ends_estimates(shared_cluster, shared_directories):
    """Must be the first test, so that no earlier directory is settled meanwhile."""
    earlier_count = None
    # A settling before the last change would end the wait below too early.
    while earlier_count != (count := count_settled_directories(shared_cluster)):
        earlier_count = count
        for index in range(8):
            (shared_directories[index % 2] / f"last{index}").unlink(missing_ok=True)
            (shared_directories[index % 2] / f"last{index}").touch()
    wait_until(lambda: count_settled_directories(shared_cluster) > earlier_count, timeout=150)
    now = time.time_ns()
    [times] = set(map(get_times, shared_directories))
    assert (shared_directories[2] / "last7").stat().st_mtime_ns <= times[0] < now


@pytest.mark.parametrize("node", [0, 2])
def test_idle_directory_can_be_archived(shared_directories, tmp_path, node):
    time.sleep(IDLE_SECONDS)
    directory = shared_directories[node]
    run_command("tar", "-C", directory.parent, "-cf", tmp_path / "shot.tar", directory.name)
    assert len(set(map(get_times, shared_directories * 2))) == 1


def test_time_increases_with_each_change_and_never_decreases(shared_directories):
    times = [get_times(shared_directories[2])]
    for index in range(20):
        (shared_directories[index % 2] / f"module{index}.py").touch()
        time.sleep(CACHE_SECONDS)
        times.append(get_times(shared_directories[2]))
        assert times[-1] > times[-2]
    for index in range(100):
        time.sleep(CACHE_SECONDS)
        times.append(get_times(shared_directories[2]))
    assert times == sorted(times)
    assert set(map(get_times, shared_directories)) == {times[-1]}


def test_explicit_time_holds(shared_directories):
    os.utime(shared_directories[0], ns=(1, 2))
    for directory in shared_directories * 3:
        assert directory.stat().st_mtime_ns == 2
        os.listdir(directory)
