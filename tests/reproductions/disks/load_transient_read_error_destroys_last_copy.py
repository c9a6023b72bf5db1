#!/usr/bin/python3
"""The loss of one machine loses nothing while the other disks keep what they have flushed.

Trigger: a machine is lost. For a few seconds, the reads of some index pages of another disk fail,
as on a loose cable; no stored byte is damaged. After the errors have ended, a job creates more
files, and the disk's node is restarted. --control leaves out those creations.
"""

import contextlib
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    MIB,
    PAGE_SIZE,
    call_in_new_thread,
    list_index_pages,
    list_read_failures,
    print_step,
    run_scenario,
    wait_until,
    write_files,
)

FAULTY_NODE, LOST_NODE = 3, 4


def create_files(mount, prefix, count):
    sizes = {}
    for part in ThreadPoolExecutor(8).map(
        lambda index: write_files(mount, f"{prefix}{index}-".ljust(200, "x"), count // 8, 10),
        range(8),
    ):
        sizes |= part
    return sizes


def restart_faulty_node(cluster):
    cluster.stop_node(FAULTY_NODE)
    cluster.start_node(FAULTY_NODE)
    wait_until(lambda: cluster.get_status()["health"] != "unavailable")


@contextlib.contextmanager
def fail_leaf_reads(cluster, disk):
    """Fails the reads of some index leaves that contain the name of a frame."""
    image = Path(disk.path).read_bytes()
    offsets = [
        offset
        for offset, level, numbers in list_index_pages(disk.path)
        if level == 0 and numbers[0] % 11 == 0 and b"frame" in image[offset:offset + PAGE_SIZE]
    ]
    for offset in offsets:
        disk.send_command("bad", offset, PAGE_SIZE, 0)
    yield
    # Writing the same bytes ends the fault. A page that the store has written again is readable.
    descriptor = os.open(disk.path, os.O_RDWR | os.O_DIRECT)
    with cluster.keep_nodes_paused(FAULTY_NODE), mmap.mmap(-1, PAGE_SIZE) as page:
        time.sleep(0.1)
        for offset in offsets:
            try:
                os.preadv(descriptor, [page], offset)
            except OSError:
                page[:] = image[offset:offset + PAGE_SIZE]
                os.pwrite(descriptor, page, offset)
    os.close(descriptor)
    assert disk.send_command("count")[1] == 0


def run_reads(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        6,
        settings={
            **DISKLESS_CONTROLLERS,
            f"{FAULTY_NODE}:disk_path": disk.path,
            "stop_timeout_seconds": 3,
        },
    )
    sizes = create_files(cluster.mounts[0], "frame", 4000)
    time.sleep(8)  # The stores checkpoint their journals.
    cluster.kill_nodes(*range(cluster.node_count))  # Drops the caches.
    cluster.start()
    time.sleep(8)
    with fail_leaf_reads(cluster, disk):
        cluster.kill_nodes(LOST_NODE)
        time.sleep(8)  # The substitutes have the index scanned.
    assert "DISK_DAMAGED" in cluster.describe_status()
    if not environment.is_control:
        for index in range(2000):
            with contextlib.suppress(OSError):
                (cluster.mounts[0] / f"new{index}").write_bytes(b"")
    time.sleep(8)  # The store checkpoints its journal.
    restart_faulty_node(cluster)
    failures = call_in_new_thread(90, list_read_failures, cluster.mounts[1], sizes)
    print_step(cluster.describe_status())
    return (
        not failures,
        f"{len(sizes)} intact files",
        f"{len(failures)} failures {sorted(set(failures.values()))}",
    )


run_scenario(run_reads)
