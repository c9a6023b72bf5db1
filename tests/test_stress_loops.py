"""Runs the loops of tests/stress. WUTONG_STRESS_SECONDS sets the duration of each."""

import dataclasses
import errno
import fcntl
import os
import random
import signal
import time
from functools import partial

import pytest

from local_cluster import wait_until
from namespace_cluster import NamespaceCluster
from posix_support import MIB, requires_root
from stress.growing_files import READERS, create_growth_workers
from stress.harness import run_workers
from stress.locked_counters import INCREMENTS, create_counter_workers
from stress.mapped_stores import (create_last_byte_workers, create_page_per_process_workers,
                                  create_peer_append_workers)
from stress.register_cases import REGISTERS, make_contents
from stress.write_back_races import CHANGES, create_race_workers

DURATION_SECONDS = float(os.environ.get("WUTONG_STRESS_SECONDS", 0.4))
# Each case is a function from one file's paths on three nodes to a list of workers.
CASES = {
    **{f"register-{name}": register.create_workers for name, register in REGISTERS.items()},
    **{f"counter-{name}-{lock_file.__name__}": partial(create_counter_workers, increment, lock_file)
       for name, increment in INCREMENTS.items() for lock_file in (fcntl.flock, fcntl.lockf)},
    **{f"write_back-{name}": partial(create_race_workers, change_file)
       for name, change_file in CHANGES.items()},
    **{f"growth-{name}-{variant}": partial(create_growth_workers, read_byte, writer_index, size)
       for name, read_byte in READERS.items()
       for variant, writer_index, size in [("local", 0, 1), ("peer", 1, 1), ("large", 1, MIB)]},
    "store-page_per_process": create_page_per_process_workers,
    "store-last_byte": create_last_byte_workers,
    "store-peer_append": create_peer_append_workers,
}
# By the failure that each must cause.
FAULTY_CASES = {
    "has state b' +0": dataclasses.replace(
        REGISTERS["rewrite"], read_state=lambda _: make_contents(0)).create_workers,
    "of no version": dataclasses.replace(REGISTERS["rewrite"], is_atomic=True).create_workers,
    "Error: (two increments|value=)": partial(
        create_counter_workers, INCREMENTS["pwrite"], lambda *_: None),
    "differs at offset": partial(create_race_workers, lambda path: path.write_text(str(path))),
    "SIGKILL": partial(create_growth_workers, lambda *_: signal.raise_signal(signal.SIGKILL), 0, 1),
    "last_byte=b''": partial(create_growth_workers, lambda *_: b"", 0, 1),
}


def create_paths(directories, name):
    (directories[0] / name).mkdir()
    return [directory / name / "file" for directory in directories]


@pytest.mark.parametrize("case", CASES)
def test_loop_on_three_nodes(directories, case):
    run_workers({case: CASES[case](create_paths(directories, case))}, DURATION_SECONDS)


@pytest.mark.parametrize("case", CASES)
def test_loop_on_local_disk(local_directory, case):
    run_workers({case: CASES[case]([local_directory / "file"] * 3)}, DURATION_SECONDS / 10)


@pytest.mark.parametrize("failure", FAULTY_CASES)
def test_loop_detects_wrong_result(local_directory, failure):
    with pytest.raises(AssertionError, match=failure):
        run_workers({"faulty": FAULTY_CASES[failure]([local_directory / "file"] * 3)}, duration=60)


@requires_root
@pytest.mark.parametrize("family", ["register", "counter"])
def test_loops_across_fence(create_cluster, family):
    cluster = create_cluster(3, NamespaceCluster)
    workers_by_case = {}
    for case in filter(lambda case: case.startswith(family), CASES):
        paths = create_paths(cluster.mounts, case)
        workers_by_case[case] = CASES[case](paths, fenced_path=paths[0])

    def fence_node(isolate_node):
        time.sleep(0.3)
        isolate_node()
        try:
            cluster.wait_for_node_state(0, "down", observer_index=1)
            time.sleep(1)  # The peers change what node 0 has cached.
        finally:
            cluster.resume_node(0)
            cluster.heal_network()
        cluster.wait_for_recovery()

    def inject_faults():
        deadline = time.monotonic() + 10 * DURATION_SECONDS
        while time.monotonic() < deadline:
            fence_node(lambda: cluster.pause_node(0))
            fence_node(lambda: cluster.partition_nodes([0], [1, 2]))

    run_workers(workers_by_case, DURATION_SECONDS, inject_faults)
    cluster.check_file_system()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_large_file_is_read_while_cache_peer_fails(create_cluster, fault):
    peer, readers, segment_size = 3, [4, 5], 8 * MIB
    cluster = create_cluster(6, settings={
        "memory_budget": "256M", **{f"{index}:has_disk": False for index in [peer, *readers]}})
    contents = os.urandom(128 * MIB)  # Exceeds the data cache.
    (cluster.mounts[0] / "scene").write_bytes(contents)

    def read_segments(index):
        while True:
            offset = random.randrange(0, len(contents), segment_size)
            try:
                with open(cluster.mounts[index] / "scene", "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    file.seek(offset)
                    is_equal = file.read(segment_size) == contents[offset:offset + segment_size]
                assert is_equal, f"node {index} has read a wrong segment at offset {offset}"
            except OSError as error:
                assert (index, fault) == (peer, signal.SIGKILL)
                assert error.errno in (errno.ENOTCONN, errno.ECONNABORTED)
                time.sleep(0.1)
            yield

    def sum_metric(name, indexes):
        return sum(cluster.get_metrics(index).get(name, 0) for index in indexes)

    def fail_peer():
        wait_until(lambda: sum_metric("cache_peer_sent_bytes_total", [peer]) > 32 * MIB)
        exclusion_count = sum_metric("cache_peer_exclusions_total", readers)
        os.kill(cluster.get_pid(peer), fault)
        try:
            wait_until(lambda: sum_metric("cache_peer_exclusions_total", readers) > exclusion_count)
            time.sleep(DURATION_SECONDS)
        finally:
            if fault == signal.SIGSTOP:
                cluster.resume_node(peer)

    run_workers({"scene": map(read_segments, [peer, *readers])}, DURATION_SECONDS, fail_peer)
