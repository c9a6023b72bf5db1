#!/usr/bin/python3
"""Writes to many open files are not durable after 5 s, although the cluster is available and idle.

Trigger: plain use and one crash. A process adds 100 bytes to each of 15,000 open files. One of the
two disks takes 8 ms per write, like a hard disk. The node is killed 6 s after the last write. With
--control, there are 500 files.
"""

import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401

from leads_support import Worker
from storage_support import DISKLESS_CONTROLLERS, MIB, run_scenario

WRITER_INDEX = 5
# Beyond the data that an inode holds.
FIRST_OFFSET, RECORD = 9000, b"r" * 100


def create_files(mount, count):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    descriptors = [
        os.open(mount / f"tile{index}", os.O_WRONLY | os.O_CREAT) for index in range(count)
    ]
    write_records(descriptors, FIRST_OFFSET)
    with ThreadPoolExecutor(256) as executor:
        list(executor.map(os.fsync, descriptors))
    return descriptors


def write_records(descriptors, offset):
    for descriptor in descriptors:
        os.pwrite(descriptor, RECORD, offset)


def crash_after_writes(environment):
    count = 500 if environment.is_control else 15_000
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        6,
        "256M",
        {
            **DISKLESS_CONTROLLERS,
            "3:disk_path": disk.path,
            f"{WRITER_INDEX}:has_disk": False,
            f"{WRITER_INDEX}:memory_budget": "1G",
        },
    )
    writer = Worker()
    environment.callback(writer.process.kill)
    descriptors = writer.call_function(
        create_files, cluster.mounts[WRITER_INDEX], count, timeout=120
    )
    time.sleep(6)
    disk.send_command("delay", 0, 8000, 0)
    writer.call_function(write_records, descriptors, FIRST_OFFSET + len(RECORD))
    time.sleep(6)
    cluster.kill_nodes(WRITER_INDEX)
    disk.remove_faults()
    lost_count = sum(
        (cluster.mounts[0] / f"tile{index}").stat().st_size != FIRST_OFFSET + 2 * len(RECORD)
        for index in range(count)
    )
    return lost_count == 0, f"{count} durable writes after 6 s", f"{count - lost_count}"


run_scenario(crash_after_writes)
