#!/usr/bin/python3
"""Once health is ok again, the loss of one more disk loses nothing.

Trigger: a machine is lost. During the repair, the reads of a few pages of one source disk fail, as
on a loose cable, and then work again; no stored byte is damaged. Health becomes ok. A minute later
that source's machine is lost. --control leaves out the read errors.
"""

import mmap
import os
import time
from pathlib import Path

import search_path  # noqa: F401
from storage_support import (
    DATA_OFFSET,
    DISKLESS_CONTROLLERS,
    KIB,
    MIB,
    PAGE_SIZE,
    call_in_new_thread,
    list_read_failures,
    make_contents,
    print_step,
    run_scenario,
    wait_until,
    write_files,
)

SOURCE_NODE, LOST_NODE = 3, 4


def run_repair(environment):
    disk = environment.create_faulty_disk(256 * MIB)
    cluster = environment.start_cluster(
        7,
        settings={
            **DISKLESS_CONTROLLERS,
            f"{SOURCE_NODE}:disk_path": disk.path,
            "backfill_delay_seconds": 3,
        },
    )
    sizes = write_files(cluster.mounts[SOURCE_NODE], "frame", 2000, 24 * KIB)
    time.sleep(8)  # The stores checkpoint their journals.
    image = Path(disk.path).read_bytes()
    pages = [make_contents(name, PAGE_SIZE) for name in list(sizes)[::40]]
    pages_by_offset = {image.index(page, DATA_OFFSET): page for page in pages}
    if not environment.is_control:
        for offset in pages_by_offset:
            disk.send_command("bad", offset, PAGE_SIZE, 0)
    cluster.kill_nodes(LOST_NODE)
    time.sleep(4)
    wait_until(cluster.is_settled)
    # Writing the same bytes ends the fault.
    descriptor = os.open(disk.path, os.O_WRONLY | os.O_DIRECT)
    for offset, contents in pages_by_offset.items():
        with mmap.mmap(-1, PAGE_SIZE) as page:
            page.write(contents)
            os.pwrite(descriptor, page, offset)
    os.close(descriptor)
    time.sleep(60)  # The source scrubs its own disk 30 s after a damaged read.
    print_step(cluster.describe_status())
    assert cluster.is_settled()
    cluster.kill_nodes(SOURCE_NODE)
    failures = call_in_new_thread(60, list_read_failures, cluster.mounts[1], sizes)
    return (
        not failures,
        f"{len(sizes)} intact files",
        f"{len(failures)} failures {sorted(set(failures.values()))}",
    )


run_scenario(run_repair)
