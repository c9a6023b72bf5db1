#!/usr/bin/python3
"""Removed names return after two orderly restarts, and unlinking them destroys closed files.

Trigger (three replicas): temporary files are closed, and renamed to frames while node 3 is
stopped. Its disk is slow, so its resync is still running when node 4 is restarted. No node
crashes, and no disk is damaged. Once health is ok, `rm temporary*` runs with each other storage
node stopped in turn. With --control, the restart of node 4 follows the resync.
"""

import json
import os
import threading
import time

import search_path  # noqa: F401

from storage_support import (
    DISKLESS_CONTROLLERS,
    KIB,
    MIB,
    list_read_failures,
    make_contents,
    print_step,
    run_scenario,
    run_wutong,
    wait_until,
)

TARGET_INDEX, SOURCE_INDEX, OTHER_INDEX = 3, 4, 5
MAX_ROUND_COUNT = 3
PADDING_NAME_COUNT = 100  # Makes the directory striped.
FRAME_SIZES = {f"frame{index}": 100 for index in range(48)}
WRITE_DELAY_MICROSECONDS = 1_000_000
# After these times, the horizon has passed a tombstone, and a store has dropped it.
HORIZON_SECONDS = 5
CHECKPOINT_SECONDS = 6


def restart_node(cluster, index):
    cluster.stop_node(index)
    cluster.start_node(index)


def run_round(environment):
    """Returns the revived names, the unreadable frames, and the findings of fsck."""
    disk = environment.create_faulty_disk(512 * MIB)
    cluster = environment.start_cluster(
        6,
        "512M",
        {**DISKLESS_CONTROLLERS, "replica_count": 3, f"{TARGET_INDEX}:disk_path": disk.path},
    )
    directory = cluster.mounts[0] / "shot"
    directory.mkdir()
    for index in range(PADDING_NAME_COUNT):
        os.mknod(directory / f"padding{index}")
    for name, size in FRAME_SIZES.items():
        (directory / f"temporary.{name}").write_bytes(make_contents(name, size))
    time.sleep(0.25)  # Until the blocks are home.
    cluster.stop_node(TARGET_INDEX)
    for name in FRAME_SIZES:
        os.rename(directory / f"temporary.{name}", directory / name)
    for index in range(48):  # The resync copies these before it compares the directory.
        (cluster.mounts[SOURCE_INDEX + index % 2] / f"image{index}").write_bytes(bytes(1000 * KIB))
    join_count = cluster.read_log(TARGET_INDEX).count("joined as")
    threading.Thread(target=cluster.launch_nodes, args=(TARGET_INDEX,)).start()
    wait_until(lambda: cluster.read_log(TARGET_INDEX).count("joined as") > join_count, interval=0)
    disk.send_command("delay", 0, WRITE_DELAY_MICROSECONDS, 0)
    time.sleep(HORIZON_SECONDS)
    print_step(cluster.describe_status())
    if not environment.is_control:
        restart_node(cluster, SOURCE_INDEX)
    time.sleep(CHECKPOINT_SECONDS)
    print_step(cluster.describe_status())
    disk.remove_faults()
    wait_until(cluster.is_settled)
    if environment.is_control:
        restart_node(cluster, SOURCE_INDEX)
        wait_until(cluster.is_settled)
    findings = json.loads(run_wutong("fsck", cluster.mounts[0], "--json", check=False).stdout)[
        "findings"
    ]
    print_step(f"health is ok; fsck has {len(findings)} findings", findings[:2])
    revived_names = set()
    for index in (SOURCE_INDEX, OTHER_INDEX):
        cluster.stop_node(index)
        restart_node(cluster, 2)  # Empties the reader's caches.
        for name in os.listdir(cluster.mounts[2] / "shot"):
            if name.startswith("temporary"):
                revived_names.add(name)
                os.unlink(cluster.mounts[2] / "shot" / name)
        cluster.start_node(index)
        wait_until(cluster.is_settled)
    failures = list_read_failures(cluster.mounts[1] / "shot", FRAME_SIZES)
    cluster.stop()
    return revived_names, failures, findings


def restart_during_resync(environment):
    for _ in range(MAX_ROUND_COUNT):
        revived_names, failures, findings = run_round(environment)
        if revived_names or failures or findings:
            break
    return (
        not (revived_names or failures or findings),
        f"{len(FRAME_SIZES)} intact frames, no temporary name and a clean fsck",
        f"{len(failures)} unreadable frames {sorted(set(failures.values()))}, "
        f"{len(revived_names)} temporary names and {len(findings)} findings",
    )


run_scenario(restart_during_resync)
