#!/usr/bin/env python3
"""Measures the bytes that random 4 KiB overwrites write per replica, on a new local cluster.

Prints one JSON line per case, with the ratios to the bytes that the program wrote.
"""

import argparse
import os
import random
import time
from pathlib import Path

from support import MIB, get_metric, get_pid, print_report, start_local_cluster

NODE_COUNT = 3
REPLICA_COUNT = 2
WRITE_SIZE = 4096
SETTLING_SECONDS = 7  # Longer than two store checkpoints.


def count_written_bytes(directory: Path, mounts: list[Path]) -> tuple[int, int]:
    """Returns the bytes of blocks, and the bytes of all disk writes of the node processes."""
    time.sleep(SETTLING_SECONDS)
    counters = [Path(f"/proc/{get_pid(directory, index)}/io").read_text()
                for index in range(len(mounts))]
    return (sum(get_metric(mount, "block_written_bytes_total") for mount in mounts),
            sum(int(text.split("\nwrite_bytes:")[1].split()[0]) for text in counters))


def measure_case(directory: Path, mounts: list[Path], file_mib: int, write_count: int,
                 writes_per_fsync: int) -> None:
    path = mounts[0] / "file"
    with open(path, "wb") as file:
        for _ in range(file_mib):
            file.write(os.urandom(MIB))
    before = count_written_bytes(directory, mounts)
    descriptor = os.open(path, os.O_WRONLY)
    for count in range(1, write_count + 1):
        offset = random.randrange(0, file_mib * MIB, WRITE_SIZE)
        os.pwrite(descriptor, random.randbytes(WRITE_SIZE), offset)
        if writes_per_fsync and count % writes_per_fsync == 0:
            os.fsync(descriptor)
    os.close(descriptor)
    after = count_written_bytes(directory, mounts)
    block_ratio, disk_ratio = ((end - start) / (REPLICA_COUNT * write_count * WRITE_SIZE)
                               for start, end in zip(before, after))
    print_report(file_mib=file_mib, write_count=write_count, writes_per_fsync=writes_per_fsync,
                 block_ratio=block_ratio, disk_ratio=disk_ratio)
    path.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--cases", nargs="+", metavar="FILE_MIB:WRITE_COUNT:WRITES_PER_FSYNC",
                        default=["64:65536:0", "256:200000:0", "1024:2000:0", "1024:50000:0",
                                 "64:65536:256", "64:20000:16", "64:5000:1"])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    with start_local_cluster(options.directory, NODE_COUNT, options.set, "4G") as mounts:
        for case in options.cases:
            measure_case(options.directory, mounts, *map(int, case.split(":")))


if __name__ == "__main__":
    main()
