#!/usr/bin/python3
"""A bad sector never stops the store, and is repaired without an operator.

Trigger: one unreadable page whose read fails after 7 s, the usual error recovery limit of a hard
disk. --control makes the same read fail at once.
"""

import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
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
READ_COUNT = 3


def run_reads(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        6, settings={**DISKLESS_CONTROLLERS, f"{FAULTY_NODE}:disk_path": disk.path}
    )
    sizes = write_files(cluster.mounts[FAULTY_NODE], "frame", 1, MIB)
    (group,) = get_file_info(cluster.mounts[0] / "frame0")["data_groups"]
    (partner,) = set(list_replica_nodes(group)) - {FAULTY_NODE}
    time.sleep(6)
    (offset,) = find_offsets(disk.path, make_contents("frame0", 64))
    disk.send_command("bad", offset, PAGE_SIZE, 0 if environment.is_control else 7000)

    for _ in range(READ_COUNT):
        cluster.stop_node(FAULTY_NODE)  # Drops its caches. It prefers its own disk for reads.
        cluster.start()
        start_time = time.monotonic()
        failures = call_in_new_thread(60, list_read_failures, cluster.mounts[FAULTY_NODE], sizes)
        print_step(f"read took {time.monotonic() - start_time:.1f} s, failures: {failures}")
        time.sleep(12)
    failed_read_count, _ = disk.send_command("count")
    assert failed_read_count > 0, "the bad sector was never read"
    wait_until(cluster.is_settled)
    log = cluster.read_log(FAULTY_NODE)
    print_step(
        f"failed reads: {failed_read_count}, repairs: {log.count('repaired corrupt block')}, "
        f"times out of service: {log.count('goes out of service')}, store_damaged_reads_total:",
        cluster.get_metrics(FAULTY_NODE).get("store_damaged_reads_total"),
    )
    print_step(cluster.describe_status())

    disk.send_command("bad", 0, 0, 0)  # The last read need not wait.
    cluster.kill_nodes(partner)
    failures = call_in_new_thread(60, list_read_failures, cluster.mounts[1], sizes)
    return (
        not failures,
        "a repaired copy that survives the loss of the other machine",
        failures or "the closed contents",
    )


run_scenario(run_reads)
