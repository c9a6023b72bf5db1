#!/usr/bin/python3
"""A `write` is durable within 5 s while the cluster is available (docs/promises.md).

Trigger: a program overwrites one record in each MiB of a 1 GiB file, on disks of 100 MiB/s. The
commit of pass 128 rewrites the whole file for 512 KiB of new data. The writer's node, which has no
disk, is killed 7 s after the last write. With --control, that is pass 127.
"""

import os
import time

import search_path  # noqa: F401
from leads_support import Worker
from storage_support import MIB, run_scenario

WINDOW_COUNT = 1024
RECORD = b"x" * 512
DISK_BYTES_PER_SECOND = 100 * MIB
KILL_DELAY_SECONDS = 7


def write_records(path, pass_index):
    """Returns the open descriptor."""
    descriptor = os.open(path, os.O_WRONLY)
    for offset in list_record_offsets(pass_index):
        assert os.pwrite(descriptor, RECORD, offset) == len(RECORD)
    return descriptor


def list_record_offsets(pass_index):
    return range(pass_index * len(RECORD), WINDOW_COUNT * MIB, MIB)


def create_table(path, pass_count):
    with open(path, "wb") as file:
        for _ in range(WINDOW_COUNT):
            file.write(bytes(MIB))
    for pass_index in range(pass_count):
        os.close(write_records(path, pass_index))


def kill_after_writes(environment):
    disks = [environment.create_faulty_disk(3072 * MIB, False) for _ in range(2)]
    settings = {f"{index}:disk_path": disk.path for index, disk in enumerate(disks)}
    cluster = environment.start_cluster(3, "3G", {**settings, "2:has_disk": False})
    writer = Worker()
    environment.callback(writer.process.kill)
    pass_index = 126 if environment.is_control else 127
    writer.call_function(create_table, cluster.mounts[2] / "table", pass_index, timeout=170)
    time.sleep(6)  # The stores complete their checkpoints.
    for disk in disks:
        disk.send_command("rate", DISK_BYTES_PER_SECOND)
    writer.call_function(write_records, cluster.mounts[2] / "table", pass_index)
    time.sleep(KILL_DELAY_SECONDS)
    disk_states = [disk["state"] for disk in cluster.list_disks()]
    rewritten_mib = cluster.get_metrics(2).get("fs_rewritten_bytes_total", 0) // MIB
    cluster.kill_nodes(2)
    with open(cluster.mounts[0] / "table", "rb") as file:
        lost_count = sum(
            os.pread(file.fileno(), len(RECORD), offset) != RECORD
            for offset in list_record_offsets(pass_index)
        )
    return (
        lost_count == 0,
        f"all {WINDOW_COUNT} writes of over {KILL_DELAY_SECONDS} s ago",
        f"{lost_count} lost, {rewritten_mib=}, {disk_states=}",
    )


run_scenario(kill_after_writes)
