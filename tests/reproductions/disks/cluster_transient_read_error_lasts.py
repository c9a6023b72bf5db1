#!/usr/bin/python3
"""With one machine down, every file on the remaining, working disk is readable.

Trigger: while one replica is down, one read of the other fails after 2 s, as on a path timeout.
The device works again afterwards. --control makes that read fail after 0.8 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
import mmap
import os
from storage_support import (
    DISKLESS_CONTROLLERS,
    KIB,
    MIB,
    PAGE_SIZE,
    call_in_new_thread,
    find_offsets,
    get_file_info,
    list_read_failures,
    list_replica_nodes,
    make_contents,
    print_step,
    run_scenario,
    wait_until,
    write_files,
)

FAULTY_NODE = 3


def run_reads(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        6, settings={**DISKLESS_CONTROLLERS, f"{FAULTY_NODE}:disk_path": disk.path}
    )
    sizes = write_files(cluster.mounts[FAULTY_NODE], "frame", 1, 100 * KIB)
    (group,) = get_file_info(cluster.mounts[0] / "frame0")["data_groups"]
    (partner,) = set(list_replica_nodes(group)) - {FAULTY_NODE}
    time.sleep(6)
    cluster.stop_node(FAULTY_NODE)  # Drops its caches.
    cluster.start()
    time.sleep(6)
    cluster.stop_node(partner)
    call_in_new_thread(30, (cluster.mounts[0] / "frame0").stat)
    time.sleep(6)
    (offset,) = find_offsets(disk.path, make_contents("frame0", 64))
    disk.send_command("bad", offset, PAGE_SIZE, 800 if environment.is_control else 2000)
    first_read = ThreadPoolExecutor(1).submit(list_read_failures, cluster.mounts[0], sizes)
    wait_until(lambda: disk.send_command("count")[0] > 0, 20)
    # Writing the same bytes ends the fault for later reads.
    descriptor = os.open(disk.path, os.O_WRONLY | os.O_DIRECT)
    with mmap.mmap(-1, PAGE_SIZE) as page:
        page.write(make_contents("frame0", PAGE_SIZE))
        os.pwrite(descriptor, page, offset)
    os.close(descriptor)
    print_step("first read:", first_read.result(40))
    time.sleep(30)
    failures = call_in_new_thread(40, list_read_failures, cluster.mounts[1], sizes)
    print_step(
        "failed device reads and bad pages:", disk.send_command("count"), cluster.describe_status()
    )
    return not failures, "the closed contents 30 s after the device recovered", failures or "them"


run_scenario(run_reads)
