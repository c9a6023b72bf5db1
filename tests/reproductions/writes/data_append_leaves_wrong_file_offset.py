#!/usr/bin/python3
"""After an O_APPEND write, the descriptor's offset is not the end of the appended bytes.

Trigger: two nodes append to one file in turn through descriptors that stay open. No fault.
With --control, both descriptors are on one node.
"""

import os

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case

RECORD_COUNT, RECORD_SIZE = 20, 16


def check_offsets(cluster):
    mounts = [cluster.mounts[0], cluster.mounts[0 if IS_CONTROL else 1]]
    descriptors = [
        os.open(mount / "records", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for mount in mounts
    ]
    offsets = {}
    for index in range(RECORD_COUNT):
        record = str(index).encode().ljust(RECORD_SIZE)
        os.write(descriptors[index % 2], record)
        offsets[record] = os.lseek(descriptors[index % 2], 0, os.SEEK_CUR) - RECORD_SIZE
    contents = (cluster.mounts[2] / "records").read_bytes()
    wrong_count = sum(
        contents[offset:offset + RECORD_SIZE] != record for record, offset in offsets.items()
    )
    return wrong_count > 0, (
        f"expected {RECORD_COUNT} offsets that locate their records, got {wrong_count} that "
        "locate another record"
    )


run_case(check_offsets, 3)
