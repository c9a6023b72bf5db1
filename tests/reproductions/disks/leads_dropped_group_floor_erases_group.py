#!/usr/bin/python3
"""An orderly shutdown erases whole groups from both intact replicas, because an empty copy has a
floor.

Trigger: `set-replica-count 2` runs while one disk is slow and has a backlog of small writes.
That disk's periodic floor record then follows its deletion of the surplus groups. Later, the two
other storage nodes are stopped in order and started again. No disk is damaged or lost, and no
node crashes. With --control, the replica count changes after the backlog has ended.
"""

import os
import threading
import time

import search_path  # noqa: F401

from leads_support import Worker
from storage_support import (
    DISKLESS_CONTROLLERS,
    KIB,
    MIB,
    call_in_new_thread,
    list_read_failures,
    print_step,
    run_scenario,
    run_wutong,
    wait_until,
    write_files,
)

SLOW_INDEX = 5
# The first burst just exceeds the memory of the slow disk's store. The second keeps that exhausted.
FIRST_BURST_FILE_COUNT, SECOND_BURST_FILE_COUNT = 14, 36
# A disk raises the floors of all its groups this long after its attachment.
FLOOR_UPDATE_SECONDS = 20
threads = []


def open_files(mount, prefix, count):
    descriptors = [
        os.open(mount / f"{prefix}{index}", os.O_WRONLY | os.O_CREAT) for index in range(count)
    ]
    os.fsync(descriptors[-1])
    return descriptors


def write_tiles(descriptor):
    for index in range(64):
        os.pwrite(descriptor, b"t" * (15 * KIB), index * MIB)
    os.close(descriptor)


def start_burst(descriptors):
    for descriptor in descriptors:
        threads.append(threading.Thread(target=write_tiles, args=(descriptor,)))
        threads[-1].start()


def wait_for_bursts():
    for thread in threads:
        thread.join()


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))


def reduce_replica_count(environment):
    disk = environment.create_faulty_disk(512 * MIB)
    cluster = environment.start_cluster(
        6,
        "512M",
        {
            **DISKLESS_CONTROLLERS,
            "replica_count": 3,
            "0:memory_budget": "1G",
            f"{SLOW_INDEX}:memory_budget": "64M",
            f"{SLOW_INDEX}:disk_path": disk.path,
        },
    )
    mount = cluster.mounts[0]
    sizes = {}
    for index in (3, 4):
        sizes |= write_files(cluster.mounts[index], f"frame{index}.", 512, 4 * KIB)
    writer = Worker()
    environment.callback(writer.process.kill)
    # This reserves block numbers in every group that the bursts use.
    writer.call_function(start_burst, writer.call_function(open_files, mount, "warm", 20))
    writer.call_function(wait_for_bursts)
    cluster.stop_node(SLOW_INDEX)
    cluster.start_node(SLOW_INDEX)
    floor_time = time.monotonic() + FLOOR_UPDATE_SECONDS
    wait_until(cluster.is_settled)
    first_burst = writer.call_function(open_files, mount, "first", FIRST_BURST_FILE_COUNT)
    second_burst = writer.call_function(open_files, mount, "second", SECOND_BURST_FILE_COUNT)

    sleep_until(floor_time - 2)
    disk.send_command("delay", 0, 1_200_000, 600_000)
    writer.call_function(start_burst, first_burst)
    sleep_until(floor_time + 0.5)
    if not environment.is_control:
        run_wutong("set-replica-count", 2, mount)
    sleep_until(floor_time + 2)
    writer.call_function(start_burst, second_burst)
    sleep_until(floor_time + 4)
    print_step(
        {
            name: value
            for name, value in cluster.get_metrics(SLOW_INDEX).items()
            if name in ("store_write_stalls_total", "store_checkpoints_total")
        }
    )
    disk.remove_faults()
    writer.call_function(wait_for_bursts)
    run_wutong("set-replica-count", 2, mount)
    time.sleep(7)
    wait_until(cluster.is_settled)
    assert not list_read_failures(cluster.mounts[1], sizes)

    for index in (3, 4):
        cluster.stop_node(index)
    cluster.start()
    print_step(cluster.describe_status())
    print_step(
        "resync_pruned_blocks_total:",
        [cluster.get_metrics(index).get("resync_pruned_blocks_total", 0) for index in (3, 4, 5)],
    )
    failures = call_in_new_thread(60, list_read_failures, cluster.mounts[2], sizes)
    return (
        not failures,
        f"{len(sizes)} intact files",
        f"{len(failures)} failures {sorted(set(failures.values()))}",
    )


run_scenario(reduce_replica_count)
