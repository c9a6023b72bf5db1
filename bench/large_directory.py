#!/usr/bin/env python3
"""Fills one directory from every node, compares its create rate with a small one, and lists it."""

import argparse
import multiprocessing
import os
import signal
import time
from pathlib import Path

from support import get_resident_mib, print_report, start_local_cluster

PROCESSES_PER_MOUNT = 3
SMALL_ENTRY_COUNT = 100_000
SAMPLE_FILE_COUNT = 24_000


def ignore_interrupts() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)


def exit_on_interrupt(signal_number: int, _frame: object) -> None:
    """`timeout` sends the signal twice, and the second must not interrupt the cleanup."""
    ignore_interrupts()
    raise SystemExit(128 + signal_number)


def create_files(directory: Path, prefix: str, numbers: range) -> None:
    for number in numbers:
        descriptor = os.open(f"{directory}/{prefix}.{number}.exr",
                             os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        os.close(descriptor)


def measure_creates(mounts: list[Path], name: str, prefix: str, count: int) -> int:
    """Returns the files created per second."""
    directories = [mount / name for mount in mounts] * PROCESSES_PER_MOUNT
    start_time = time.monotonic()
    # A worker that is interrupted while it holds a lock of the pool would block its termination.
    with multiprocessing.Pool(len(directories), initializer=ignore_interrupts) as pool:
        pool.starmap(create_files, [(directory, prefix, range(index, count, len(directories)))
                                    for index, directory in enumerate(directories)], chunksize=1)
    return round(count / (time.monotonic() - start_time))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for a new cluster; must not exist")
    parser.add_argument("--entries", type=int, default=10_000_000)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--memory-budget", default="256M")
    options = parser.parse_args()
    signal.signal(signal.SIGINT, exit_on_interrupt)

    def print_report_with_memory(**values: object) -> None:
        print_report(**values, peak_resident_mib=int(max(
            get_resident_mib(options.directory, index, is_peak=True)
            for index in range(options.nodes))))

    settings = [f"memory_budget={options.memory_budget}", "disk_prewrite_size=64M"]
    with start_local_cluster(options.directory, options.nodes, settings) as mounts:
        for name in ("small", "large"):
            (mounts[0] / name).mkdir()
        measure_creates(mounts, "small", "fill", SMALL_ENTRY_COUNT)
        entry_count = 0
        while entry_count < options.entries:
            count = min(1_000_000, options.entries - entry_count)
            rate = measure_creates(mounts, "large", f"fill{entry_count}", count)
            entry_count += count
            print_report_with_memory(entry_count=entry_count, files_per_second=rate)
        # Alternating, so that a drift of the machine affects both alike.
        for run in range(3):
            print_report_with_memory(**{
                name: measure_creates(mounts, name, f"run{run}", SAMPLE_FILE_COUNT)
                for name in ("small", "large")})
            entry_count += SAMPLE_FILE_COUNT
        start_time = time.monotonic()
        listed_count = sum(1 for _ in os.scandir(mounts[-1] / "large"))
        print_report_with_memory(listed_count=listed_count,
                                 seconds=round(time.monotonic() - start_time, 1))
        if listed_count != entry_count:
            raise SystemExit(f"listed {listed_count} entries, expected {entry_count}")


if __name__ == "__main__":
    main()
