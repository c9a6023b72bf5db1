#!/usr/bin/python3
"""P1, P2, REP-1: after one machine's power loss, a closed file has its contents on each replica.

Node 0 deletes files and writes new ones. Node 2 loses power during a flush, and keeps 90% of the
unflushed sectors. Trigger: both sets of files consist of records that end with their CRC-32C, so
the old sectors satisfy the checksums of the new block. --control ends each record with its CRC-32.
"""

import os
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
from storage_support import MIB, print_step, run_scenario, run_wutong

RECORD_SIZE = 64
FILE_COUNT = 8
ROUND_COUNT = 4


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return checksum ^ 0xFFFFFFFF


def make_table(text, is_control):
    payload = text.encode().ljust(RECORD_SIZE - 4)
    checksum = (zlib.crc32 if is_control else compute_crc32c)(payload)
    return (payload + checksum.to_bytes(4, "little")) * (MIB // RECORD_SIZE)


def cut_power_during_flush(cluster, disk, seed):
    time.sleep(0.4)
    disk.send_command("hang", 1)
    cluster.pause_node(2)
    disk.send_command("powerloss", seed, 90)
    disk.send_command("fail", *[10**6] * 3)
    disk.send_command("hang", 0)
    cluster.kill_nodes(2)
    disk.remove_faults()


def write_tables_across_power_loss(environment):
    disk = environment.create_faulty_disk(256 * MIB, uses_loop_device=False)
    cluster = environment.start_cluster(3, settings={"2:disk_path": disk.path})
    cluster.wait_for_health()
    old_paths = [cluster.mounts[0] / f"old{index}" for index in range(120)]
    for path in old_paths:
        path.write_bytes(make_table("deleted record", environment.is_control))
    for path in old_paths:
        path.unlink()
    time.sleep(10)
    contents = make_table("current record", environment.is_control)
    wrong_count = 0
    for number in range(ROUND_COUNT):
        names = [f"new{number}.{index}" for index in range(FILE_COUNT)]
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        descriptors = [os.open(cluster.mounts[0] / name, flags) for name in names]
        time.sleep(3.5)
        for descriptor in descriptors:
            os.write(descriptor, contents)
        disk.send_command("delay", 0, 0, 800_000)
        with ThreadPoolExecutor(FILE_COUNT) as executor:
            closes = executor.map(os.close, descriptors)
            cut_power_during_flush(cluster, disk, number)
            list(closes)
        cluster.start_node(2)
        cluster.wait_for_recovery()
        for name in names:
            actual = (cluster.mounts[2] / name).read_bytes()
            if actual != contents:
                print_step(f"{name} has {actual.count(b'deleted')} records of a deleted file")
                wrong_count += 1
        if wrong_count:
            print_step(run_wutong("fsck", "--data", cluster.mounts[0], check=False).stdout.strip())
            break
    return wrong_count == 0, "the closed contents", f"{wrong_count} files with other bytes"


run_scenario(write_tables_across_power_loss, timeout=150)
