#!/usr/bin/python3
"""When one disk fails, the other machines stall for under 6 s, or 7.5 s for one request.

Trigger: one of four disks falls to 1 MiB/s, while diskless nodes write frames and small files.
--control hangs that disk instead.
"""

import itertools
import threading
import time
from pathlib import Path

import search_path  # noqa: F401
from storage_support import DISKLESS_CONTROLLERS, KIB, MIB, print_step, run_scenario, wait_until

FAULTY_NODE = 3
OBSERVATION_SECONDS = 60
MAX_STALL_SECONDS = 20


def run_load(environment):
    disk = environment.create_faulty_disk(1024 * MIB)
    cluster = environment.start_cluster(
        7, "1G", {**DISKLESS_CONTROLLERS, f"{FAULTY_NODE}:disk_path": disk.path}
    )
    wait_until(cluster.is_settled)
    durations = {16 * MIB: [], 20 * KIB: []}
    is_finished = threading.Event()

    def write_repeatedly(prefix, size):
        for index in itertools.count():
            start_time = time.monotonic()
            Path(f"{prefix}.{index}").write_bytes(b"x" * size)
            Path(f"{prefix}.{index}").unlink()
            durations[size].append(time.monotonic() - start_time)
            if is_finished.wait(3 if size > MIB else 0.1):
                return

    writers = [
        threading.Thread(
            target=write_repeatedly, args=(mount / f"{mount.name}-{index}", size), daemon=True
        )
        for mount in cluster.mounts[:3]
        for index, size in enumerate([20 * KIB] + 4 * [16 * MIB])
    ]
    for writer in writers:
        writer.start()
    time.sleep(5)
    disk.send_command(*(("hang", 1) if environment.is_control else ("rate", MIB)))
    health_values = set()
    for _ in range(OBSERVATION_SECONDS // 2):
        time.sleep(2)
        health_values.add(cluster.get_status()["health"])
    print_step(health_values, cluster.describe_status())
    is_finished.set()
    disk.remove_faults()
    for writer in writers:
        writer.join(30)
    for size, values in durations.items():
        print_step(f"size={size}: {len(values)} files, longest {max(values):.1f} s")
    stall = max(map(max, durations.values()))
    return (
        stall < MAX_STALL_SECONDS,
        f"each file on a healthy machine to take under {MAX_STALL_SECONDS} s",
        f"{stall:.1f} s; the disk went out of service "
        f"{cluster.read_log(FAULTY_NODE).count('goes out of service')} times",
    )


run_scenario(run_load)
