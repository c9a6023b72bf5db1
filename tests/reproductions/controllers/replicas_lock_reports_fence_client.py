#!/usr/bin/python3
"""When one machine fails, the other machines see no error and stall for under 6 s.

Trigger: a storage node with 60 disks is killed while a node without a disk caches 800,000 locks.
That node scans all its locks once for each group that changes its master, in one turn of its event
loop, and loses its lease. --control gives each storage node one disk.
"""

import concurrent.futures
import errno
import fcntl
import os
import time

import search_path  # noqa: F401
from storage_support import print_step, run_scenario

KILLED_NODE, CLIENT_NODE = 2, 3
DISK_COUNT = 60
FILE_COUNT = 800_000
DIRECTORY_COUNT = 64
MAX_STALL_SECONDS = 6


def create_files(directory):
    directory.mkdir()
    for index in range(FILE_COUNT // DIRECTORY_COUNT):
        os.close(os.open(f"{directory}/{index}", os.O_CREAT | os.O_WRONLY))


def measure_longest_stall(mount, seconds):
    longest_stall, deadline = 0, time.monotonic() + seconds
    while (start_time := time.monotonic()) < deadline:
        (mount / f"{mount.name}-{start_time}").write_bytes(b"frame")
        longest_stall = max(longest_stall, time.monotonic() - start_time)
        time.sleep(0.1)
    return longest_stall


def kill_storage_node(environment):
    disk_count = 1 if environment.is_control else DISK_COUNT
    settings = {f"{CLIENT_NODE}:has_disk": False, "memory_budget": "4G"}
    for node in range(CLIENT_NODE):
        settings[f"{node}:additional_disk_paths"] = [
            f"{environment.directory}/disk{node}-{index}" for index in range(1, disk_count)
        ]
    cluster = environment.start_cluster(4, "1G", settings)
    mount = cluster.mounts[CLIENT_NODE]
    with concurrent.futures.ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        list(pool.map(create_files, [mount / f"shot{index}" for index in range(DIRECTORY_COUNT)]))
        descriptor = os.open(mount / "database", os.O_CREAT | os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        metrics = cluster.get_metrics(CLIENT_NODE)
        print_step(f"lock_client_locks={metrics['lock_client_locks']}")
        if metrics["node_incarnations_total"] != 1:
            raise RuntimeError("the client node was fenced before the fault")

        cluster.kill_nodes(KILLED_NODE)
        stall = pool.submit(measure_longest_stall, cluster.mounts[0], 10).result()
    try:
        os.write(descriptor, b"row")
        os.close(descriptor)
        outcome = "success"
    except OSError as error:
        outcome = errno.errorcode[error.errno]
    metrics = cluster.get_metrics(CLIENT_NODE)
    fence_count = metrics["node_incarnations_total"] - 1
    return (
        outcome == "success" and fence_count == 0 and stall < MAX_STALL_SECONDS,
        f"no fence of the client, a write under its flock, and stalls under {MAX_STALL_SECONDS} s",
        f"{fence_count} fences, {outcome}, and a stall of {stall:.1f} s; the client's longest turn "
        f"took {metrics['event_loop_max_turn_microseconds'] / 1e6:.1f} s of CPU time",
    )


run_scenario(kill_storage_node, timeout=300)
