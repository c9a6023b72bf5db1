#!/usr/bin/python3
"""After backfill_delay_seconds, the cluster restores full redundancy without a stalled disk.

Trigger: each write of one disk takes 7 s, as on a dying hard disk. The disk goes offline, is
attached again, and goes offline before any resync completes. --control hangs the disk entirely.
"""

import threading
import time

import search_path  # noqa: F401
from storage_support import (
    DISKLESS_CONTROLLERS,
    KIB,
    MIB,
    poll_until,
    print_step,
    run_scenario,
    wait_until,
    write_files,
)

FAULTY_NODE = 3
# Like the default of 600, it exceeds the longest delay of an attachment, 32 s.
BACKFILL_DELAY = 40
TIMEOUT = 3 * BACKFILL_DELAY


def run_writer(mount):
    while True:
        try:
            write_files(mount, "log", 100, 20 * KIB)
        except OSError:
            return
        time.sleep(0.5)


def run_flapping_disk(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        6,
        settings={
            **DISKLESS_CONTROLLERS,
            f"{FAULTY_NODE}:disk_path": disk.path,
            "backfill_delay_seconds": BACKFILL_DELAY,
        },
    )
    write_files(cluster.mounts[0], "frame", 500, 20 * KIB)
    threading.Thread(target=run_writer, args=(cluster.mounts[0],), daemon=True).start()
    if environment.is_control:
        disk.send_command("hang", 1)
    else:
        disk.send_command("delay", 0, 7_000_000, 0)
    wait_until(lambda: cluster.get_status()["health"] == "degraded")
    is_healthy = poll_until(lambda: cluster.get_status()["health"] == "ok", TIMEOUT)
    print_step(cluster.describe_status())
    return (
        is_healthy,
        f"0 degraded groups within {TIMEOUT} s",
        f"{cluster.get_status()['degraded_group_count']}, and the disk went offline "
        f"{cluster.read_log(FAULTY_NODE).count('goes out of service')} times",
    )


run_scenario(run_flapping_disk)
