#!/usr/bin/python3
"""When one machine fails, the other machines see no error; data fits up to 95% of the space.

Trigger: four disks of 800 MiB and five of about 200 MiB are 60% full. A large one is lost. The
repair fills the small disks to up to 99%, although the other disks are then 75% full on average.
The large disks are slow, so that the repair lasts. --control loses a small disk instead.
"""

import errno
import time
from concurrent.futures import ThreadPoolExecutor

import search_path  # noqa: F401
from storage_support import MIB, call_in_new_thread, print_step, run_scenario, wait_until

LARGE_DISK_COUNT = 4
SMALL_DISK_SIZES = ["180M", "190M", "200M", "210M", "220M"]


def run_repair(environment):
    disks = [environment.create_faulty_disk(800 * MIB) for _ in range(LARGE_DISK_COUNT)]
    node_count = LARGE_DISK_COUNT + len(SMALL_DISK_SIZES)
    settings = {"backfill_delay_seconds": 3, "memory_budget": "128M"}
    settings |= {f"{index}:disk_path": disk.path for index, disk in enumerate(disks)}
    for index, size in enumerate(SMALL_DISK_SIZES, LARGE_DISK_COUNT):
        settings[f"{index}:disk_size"] = size
    cluster = environment.start_cluster(node_count, settings=settings)

    def write_frame(index):
        (cluster.mounts[index % LARGE_DISK_COUNT] / f"frame{index}").write_bytes(b"x" * MIB)

    list(ThreadPoolExecutor(4).map(write_frame, range(1150)))
    time.sleep(6)
    wait_until(cluster.is_settled)
    print_step(cluster.describe_status())
    for disk in disks:
        disk.send_command("rate", 10 * MIB)
    cluster.kill_nodes(node_count - 1 if environment.is_control else LARGE_DISK_COUNT - 1)

    failure = None
    deadline = time.monotonic() + 50
    while not failure and time.monotonic() < deadline:
        try:
            path = cluster.mounts[0] / f"new{time.monotonic_ns()}"
            call_in_new_thread(70, path.write_bytes, b"frame")
        except OSError as error:
            failure = errno.errorcode.get(error.errno, repr(error))
        time.sleep(0.05)
    print_step(cluster.describe_status())
    return not failure, "no failed create", failure or "none"


run_scenario(run_repair)
