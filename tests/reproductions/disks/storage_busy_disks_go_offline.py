#!/usr/bin/python3
"""A disk goes offline if it completes no request. Load alone causes no outage.

Trigger: no fault. 14 nodes write 8 frames of 16 MiB each, at the same time, to three healthy
disks of 40 MiB/s. That is about 30 s of work for each disk. --control writes the same frames,
four at a time.
"""

import collections
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import search_path  # noqa: F401
from storage_support import MIB, print_step, run_scenario

STORAGE_NODES = (3, 4, 5)
NODE_COUNT = 14
DISK_BYTES_PER_SECOND = 40 * MIB


def write_frame(path):
    return subprocess.run(
        ["dd", "if=/dev/zero", f"of={path}", "bs=1M", "count=16"], stderr=subprocess.DEVNULL
    ).returncode


def measure_completion_gap(disk, is_finished):
    """Returns the longest time for which the device had requests in flight and completed none."""
    statistics_path = Path("/sys/block") / Path(disk.path).name / "stat"
    max_gap, previous_count, progress_time = 0, None, time.monotonic()
    while not is_finished():
        fields = list(map(int, statistics_path.read_text().split()))
        completed_count, in_flight_count = fields[0] + fields[4], fields[8]
        if completed_count != previous_count or in_flight_count == 0:
            previous_count, progress_time = completed_count, time.monotonic()
        max_gap = max(max_gap, time.monotonic() - progress_time)
        time.sleep(0.02)
    return round(max_gap, 2)


def run_load(environment):
    disks = {index: environment.create_faulty_disk(8192 * MIB) for index in STORAGE_NODES}
    cluster = environment.start_cluster(
        NODE_COUNT,
        settings={
            **{f"{index}:has_disk": index in disks for index in range(NODE_COUNT)},
            **{f"{index}:disk_path": disk.path for index, disk in disks.items()},
        },
    )
    for disk in disks.values():
        disk.send_command("rate", DISK_BYTES_PER_SECOND)
    paths = [mount / f"frame{mount.name}-{index}" for index in range(8) for mount in cluster.mounts]
    writers = ThreadPoolExecutor(4 if environment.is_control else len(paths))
    start_time = time.monotonic()
    frames = [writers.submit(write_frame, path) for path in paths]

    def is_finished():
        return all(frame.done() for frame in frames) or time.monotonic() > start_time + 120

    gaps = [
        ThreadPoolExecutor(1).submit(measure_completion_gap, disk, is_finished)
        for disk in disks.values()
    ]
    health_counts = collections.Counter()
    while not is_finished():
        time.sleep(1)
        health_counts[cluster.get_status()["health"]] += 1
    closed_count = sum(frame.done() and frame.result() == 0 for frame in frames)
    max_gap = max(gap.result() for gap in gaps)
    print_step(
        f"{closed_count} of {len(frames)} frames closed in {time.monotonic() - start_time:.0f} s;"
        f" no device went longer than {max_gap} s without completing a request"
    )
    assert max_gap < 3, "a device has really stalled"
    offline_count = sum(cluster.read_log(index).count("goes out of service") for index in disks)
    return (
        offline_count == 0,
        "every disk to stay online",
        f"{offline_count} times out of service, seconds by health {dict(health_counts)}",
    )


run_scenario(run_load)
