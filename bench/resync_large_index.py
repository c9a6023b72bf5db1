#!/usr/bin/python3
"""Measures a resync after a short absence, on three nodes with the index of a large disk.

The entries are synthetic: sparse files with 160 bytes in each MiB. Each gives one block, whose
index row is as large as that of a full block with its 32 checksums.
"""

import argparse
import os
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from support import (MIB, get_config_path, get_metric, get_resident_mib, print_report, run_wutong,
                     start_local_cluster, wait_for_health)

ROW_BYTES = 160
BLOCKS_PER_FILE = 4096
SMALL_FILE_BYTES = 8000
# (rewritten small files, MiB of new files, deleted sparse files) of each absence.
CHANGES = ((0, 0, 0), (100, 0, 0), (10_000, 0, 0), (0, 1024, 0), (0, 0, 12))


def write_sparse_file(path: Path) -> None:
    with path.open("wb", buffering=0) as file:
        for index in range(BLOCKS_PER_FILE):
            os.pwrite(file.fileno(), os.urandom(ROW_BYTES), (index + 1) * MIB - ROW_BYTES)


def measure_return(directory: Path, **labels: object) -> None:
    config_path = get_config_path(directory, 2)
    start_time = time.monotonic()
    run_wutong("node", "start", "--config", config_path)
    wait_for_health(config_path)
    seconds = time.monotonic() - start_time
    print_report(**labels, seconds=round(seconds, 2),
                 peak_resident_mib=int(get_resident_mib(directory, 2, is_peak=True)),
                 **{name: get_metric(config_path, f"resync_{name}_total")
                    for name in ("copied_bytes", "listed_entries", "pruned_blocks")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist; is removed afterwards")
    parser.add_argument("--entries", type=int, default=3_000_000, help="per node; 1 MiB each")
    options = parser.parse_args()
    config_path = get_config_path(options.directory, 2)
    with start_local_cluster(options.directory, 3, []) as mounts:
        # Each node stores two thirds of the blocks.
        file_count = options.entries * 3 // 2 // BLOCKS_PER_FILE
        paths = [mounts[index % 3] / f"sparse-{index}" for index in range(file_count)]
        with ProcessPoolExecutor(12) as executor:
            list(executor.map(write_sparse_file, paths))

        # Node 2 stores every inode that it creates, and these hold their data.
        for index in range(max(change[0] for change in CHANGES)):
            (mounts[2] / f"small-{index}").write_bytes(os.urandom(SMALL_FILE_BYTES))

        for rewritten_count, new_mib, deleted_count in CHANGES:
            run_wutong("node", "stop", "--config", config_path)
            for index in range(rewritten_count):
                (mounts[0] / f"small-{index}").write_bytes(os.urandom(SMALL_FILE_BYTES))
            for index in range(new_mib):
                (mounts[index % 2] / f"new-{index}").write_bytes(os.urandom(MIB))
            for path in paths[:deleted_count]:
                (mounts[0] / path.name).unlink()
            time.sleep(20 if deleted_count else 1)  # The peers free blocks and drop tombstones.
            measure_return(options.directory, rewritten_bytes=rewritten_count * SMALL_FILE_BYTES,
                           new_mib=new_mib, deleted_blocks=deleted_count * BLOCKS_PER_FILE)

        run_wutong("node", "stop", "--config", config_path)
        data_directory = options.directory / "node/2/data"
        (data_directory / "disk").unlink()
        (data_directory / "map/disks").unlink()  # Lets the node create a new disk.
        measure_return(options.directory, is_disk_empty=True)


if __name__ == "__main__":
    main()
