#!/usr/bin/python3
"""A node uses its memory_budget and about 25 MiB, whatever the number of files.

Trigger (no fault): a node with a budget of 64 MiB calls stat on 20,000 empty files, and then on
4,000 files with an extended attribute of 60 KB. With --control, it omits the empty files.
"""

import multiprocessing
import os
import re
from pathlib import Path

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

BUDGET_MIB = 64
MAX_RESIDENT_MIB = BUDGET_MIB + 25 + 20
READER_INDEX = 3
BATCH_SIZE = 200


def create_files(directory, file_count, value):
    directory.mkdir()
    for start in range(0, file_count, BATCH_SIZE):
        descriptors = [
            os.open(directory / str(index), os.O_CREAT | os.O_WRONLY)
            for index in range(start, start + BATCH_SIZE)
        ]
        for descriptor in descriptors:
            if value:
                os.setxattr(descriptor, "user.thumbnail", value)
            os.close(descriptor)


def check_memory(cluster):
    with multiprocessing.Pool(2) as pool:
        pool.starmap(
            create_files,
            [
                (cluster.mounts[0] / "empty", 20_000, b""),
                (cluster.mounts[1] / "large", 4_000, os.urandom(60_000)),
            ],
        )
    for name in ["large"] if IS_CONTROL else ["empty", "large"]:
        for entry in os.scandir(cluster.mounts[READER_INDEX] / name):
            entry.stat()
    pid = (cluster.directory / f"node/{READER_INDEX}/pid").read_text().strip()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
    return (
        peak_mib > MAX_RESIDENT_MIB,
        f"expected at most {MAX_RESIDENT_MIB} MiB, got {peak_mib} MiB",
    )


run_case(
    check_memory,
    4,
    settings={"memory_budget": f"{BUDGET_MIB}M", f"{READER_INDEX}:has_disk": False},
)
