#!/usr/bin/env python3
"""Times the calls and programs that depend on the kernel's caches, on any file system."""

import argparse
import os
import statistics
import sys
import tempfile
import time
import timeit
from pathlib import Path

from read_scenarios import SEARCH_PATH_LENGTH, create_search_path, time_command
from support import print_report, run_command

CALL_COUNT = 5000
PYTHON_START_COUNT = 21
# Each save extends a file that USD has mapped.
USD_PROGRAM = """
import sys, time
from pxr import Usd, UsdGeom
start_time = time.monotonic()
for index in range(300):
    stage = Usd.Stage.CreateNew(f"{sys.argv[1]}/{index}.usdc")
    UsdGeom.Mesh.Define(stage, "/mesh").CreatePointsAttr([(index, x, 0) for x in range(1000)])
    stage.Save()
print(time.monotonic() - start_time)
"""


def measure_calls(root: Path) -> dict[str, float]:
    """Returns the microseconds of warm calls, five directories deep."""
    directory = root / "a/b/c/d/e"
    directory.mkdir(parents=True)
    path, absent_path = str(directory / "asset"), str(directory / "absent")
    Path(path).write_bytes(os.urandom(65536))
    time.sleep(2)  # Names get their full timeout.

    def read_file() -> None:
        with open(path, "rb", buffering=0) as file:
            file.read(65536)

    with open(path, "rb") as file:
        calls = {"stat_us": lambda: os.stat(path), "miss_us": lambda: os.access(absent_path, 0),
                 "open_and_read_us": read_file,
                 "pread_us": lambda: os.pread(file.fileno(), 4096, 0)}
        return {name: timeit.timeit(call, number=CALL_COUNT) / CALL_COUNT * 1e6
                for name, call in calls.items()}


def measure_python_start(root: Path) -> float:
    """Returns the ratio to a search path on local disk, from alternating starts."""
    imports = "import json, logging, argparse, " + ", ".join(
        f"tool_{index}_0" for index in range(SEARCH_PATH_LENGTH))
    with tempfile.TemporaryDirectory(dir="/var/tmp") as local_root:
        environments = []
        for directory in (root / "search-path", Path(local_root)):
            create_search_path(directory)
            environments.append({"PYTHONPATH": ":".join(
                f"{directory}/package{index}" for index in range(SEARCH_PATH_LENGTH))})
        runs = [[time_command(sys.executable, "-c", imports, environment=environment)
                 for environment in environments] for _ in range(PYTHON_START_COUNT)]
    seconds, local_seconds = (statistics.median(run[index] for run in runs[2:]) for index in (0, 1))
    return seconds / local_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--usd-python", type=Path,
                        help="a Python with the module pxr, with which to save 300 USD files")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as root:
        report = measure_calls(Path(root)) | {"python_ratio": measure_python_start(Path(root))}
        if options.usd_python:
            report["usd_seconds"] = float(run_command(options.usd_python, "-c", USD_PROGRAM, root))
    print_report(**report)


if __name__ == "__main__":
    main()
