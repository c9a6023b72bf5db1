#!/usr/bin/python3
"""`disk add` of a removed disk drops the last valid copies of blocks.

disks.md: `disk remove` "erases nothing. Refused while it may have the last copy of something".

node2 has bad sectors. The disk of node3 fails, so the repair stores placeholders, and `status`
shows DISK_DAMAGED. Trigger: `disk remove`, and `disk add` once the intact device works again.
PrepareStore drops each group that is healthy, although its replicas report damage.
--control leaves out the removal, and restarts node3.
"""

import subprocess
import time
from pathlib import Path

import search_path  # noqa: F401
import storage_support
from operator_machines import (
    IS_CONTROL,
    KIB,
    MIB,
    WUTONG,
    FileSizes,
    Machine,
    PromiseBroken,
    create_cluster,
    find_read_failure,
    generate_content,
    run_scenario,
    poll_until,
    write_files,
)
from storage_support import DATA_OFFSET, FaultyDisk, overwrite_pages


def create_faulty_disk(root_directory: Path, index: int) -> FaultyDisk:
    program = root_directory / "faulty_disk"
    source = Path(storage_support.__file__).with_name("storage_faulty_disk.c")
    subprocess.run(["cc", "-O2", "-pthread", "-o", program, source], check=True)
    return FaultyDisk(program, Machine(root_directory, index, WUTONG).disk_path, 256 * MIB, False)


def corrupt_files(machine: Machine, files: FileSizes) -> None:
    # The search takes seconds. A node that is down for backfill_delay_seconds loses its replicas.
    image = machine.disk_path.read_bytes()
    offsets = [image.find(generate_content(name, size)[64 * KIB:65 * KIB], DATA_OFFSET)
               for name, size in files.items()]
    machine.stop_node()
    for offset in offsets:
        if offset >= 0:
            overwrite_pages(machine.disk_path, offset)
    machine.start_node()
    machine.wait_for_health()


def remove_and_return_disk(root_directory: Path) -> str:
    disk = create_faulty_disk(root_directory, 3)
    machines = create_cluster(
        root_directory, 4, "scrub_rate=0", "backfill_delay_seconds=10", disk_size="256M"
    )
    observer, machine = machines[0], machines[3]
    assert poll_until(lambda: observer.get_status()["moving_group_count"] == 0, 60)
    files = write_files(machines[2:], "shot", 80, 600 * KIB)
    time.sleep(7)
    corrupt_files(machines[2], files)
    disk.send_command("fail", *[10**6] * 3)
    assert poll_until(lambda: "DISK_DAMAGED" in observer.describe_status(), 60)
    observer.wait_for_copies()
    status = observer.describe_status()

    is_removed = (
        not IS_CONTROL and machine.try_command("disk", "remove", machine.disk_path).returncode == 0
    )
    disk.remove_faults()
    if is_removed:
        machine.run_command("disk", "add", machine.disk_path)
    else:
        machine.stop_node()
        machine.start_node()
    poll_until(lambda: "DISK_DAMAGED" not in observer.describe_status(), 40)
    expected = "expected a refusal, or every file after the return of the intact disk"
    if failure := find_read_failure(observer, files):
        raise PromiseBroken(f"{expected}, got {failure}; {is_removed=} at {status}")
    return f"{expected}, got every file"


run_scenario(remove_and_return_disk)
