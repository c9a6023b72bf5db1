#!/usr/bin/env python3
"""Creates empty files in each directory in turn. Run it on every machine, and add the rates."""

import argparse
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import print_report

THREAD_COUNT = 4
PAUSE_SECONDS = 2


def create_files_until(directory: Path, end_time: float) -> int:
    prefix = uuid.uuid4().hex[:12]
    count = 0
    while time.time() < end_time:
        (directory / f"{prefix}.{count}.exr").touch(exist_ok=False)
        count += 1
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--start-at", type=float, required=True, metavar="UNIX_TIME")
    parser.add_argument("--seconds", type=float, default=4, help="for each directory")
    options = parser.parse_args()
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        for index, directory in enumerate(options.directories):
            start_time = options.start_at + index * (options.seconds + PAUSE_SECONDS)
            time.sleep(max(0, start_time - time.time()))
            count = sum(pool.map(create_files_until, [directory] * THREAD_COUNT,
                                 [start_time + options.seconds] * THREAD_COUNT))
            print_report(directory=str(directory), file_count=count,
                         files_per_second=count / options.seconds)


if __name__ == "__main__":
    main()
