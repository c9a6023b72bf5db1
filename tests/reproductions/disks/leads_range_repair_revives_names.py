#!/usr/bin/python3
"""Unlinked names return to their directory after an index repair, and cannot be removed again.

Trigger: both copies of the index leaves of a directory's buckets are damaged on one disk. Files
are unlinked while another storage node reboots. With --control, that node keeps running.
"""

import contextlib
import os
import time

import search_path  # noqa: F401

from storage_support import (
    DISKLESS_CONTROLLERS,
    list_index_pages,
    overwrite_pages,
    print_step,
    run_scenario,
    wait_until,
)

DAMAGED_INDEX, REBOOTED_INDEX = 3, 4
FILE_COUNT, BATCH_SIZE = 12_000, 200
# See docs/block-numbers.md.
STRIPE_INDEXES, STRIPE_SIZE = range(2**28, 2**47 - 2**37), 2**22


def unlink_during_reboot(environment):
    cluster = environment.start_cluster(6, "512M", DISKLESS_CONTROLLERS)
    directory = cluster.mounts[0] / "shot"
    directory.mkdir()
    names = [f"frame{index}" for index in range(FILE_COUNT)]
    for first_index in range(0, FILE_COUNT, BATCH_SIZE):
        for descriptor in [
            os.open(directory / name, os.O_CREAT | os.O_WRONLY)
            for name in names[first_index:first_index + BATCH_SIZE]
        ]:
            os.close(descriptor)
    # The first restart leaves tombstones, for which a resync would read the leaves.
    cluster.stop_node(DAMAGED_INDEX)
    cluster.start()
    time.sleep(30)
    cluster.stop_node(DAMAGED_INDEX)
    disk_path = cluster.get_disk_path(DAMAGED_INDEX)
    offsets = [
        offset
        for offset, level, numbers in list_index_pages(disk_path)
        if level == 0
        and numbers[0] % 2**48 in STRIPE_INDEXES
        and numbers[-1] - numbers[0] < STRIPE_SIZE
    ]
    assert offsets
    for offset in offsets:
        overwrite_pages(disk_path, offset)
    cluster.start()
    wait_until(cluster.is_settled)
    if not environment.is_control:
        cluster.stop_node(REBOOTED_INDEX)
    unlinked_names = set()
    for name in names[::20]:
        with contextlib.suppress(OSError):
            (directory / name).unlink()
            unlinked_names.add(name)
    time.sleep(30)
    cluster.start()
    time.sleep(15)
    print_step(cluster.describe_status())
    revived_names = unlinked_names & set(os.listdir(cluster.mounts[1] / "shot"))
    return (
        not revived_names,
        f"none of {len(unlinked_names)} unlinked names in the listing",
        f"{len(revived_names)}",
    )


run_scenario(unlink_during_reboot)
