#!/usr/bin/env python3
"""Times the streams of one mount, the playback of a sequence, and a small publish beside streams.

Starts its own cluster in DIRECTORY. On tmpfs, the figures show the node's limits and not a disk's.
"""

import argparse
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import MIB, get_pid, list_mounts, print_report, start_local_cluster

BLOCK = os.urandom(MIB)
FRAME_MIB = 32


def write_file(path: Path, size_mib: int) -> None:
    block = bytearray(BLOCK)
    with path.open("wb", buffering=0) as file:
        for index in range(size_mib):
            block[:8] = index.to_bytes(8)
            file.write(block)


def read_file(path: Path, size_mib: int) -> None:
    """Checks each block's index, and all bytes of every 16th block."""
    block = bytearray(MIB)
    with path.open("rb", buffering=0) as file:
        for index in range(size_mib):
            assert file.readinto(block) == MIB and block[:8] == index.to_bytes(8)
            assert index % 16 != 0 or block.endswith(memoryview(BLOCK)[8:])


def read_loop_seconds(cluster: Path, index: int) -> float:
    """Returns the CPU time of the node's event loop."""
    return int(Path(f"/proc/{get_pid(cluster, index)}/schedstat").read_text().split()[0]) / 1e9


def run_streams(transfer: Callable[[Path, int], None], paths: list[Path], size_mib: int,
                thread_count: int) -> float:
    """Returns the seconds."""
    start_time = time.monotonic()
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(transfer, paths, [size_mib] * len(paths)))
    return time.monotonic() - start_time


def measure_publishes(directory: Path, is_running: Callable[[], bool]) -> float:
    """Returns the median milliseconds of a publish of 64 KiB."""
    durations: list[float] = []
    while not durations or is_running():
        start_time = time.monotonic()
        (directory / "frame.tmp").write_bytes(BLOCK[:65536])
        (directory / "frame.tmp").rename(directory / f"frame.{time.monotonic_ns()}")
        durations.append(time.monotonic() - start_time)
    return statistics.median(durations) * 1000


def measure_cluster(cluster: Path, node_count: int, total_mib: int) -> dict[str, float]:
    writer, reader, *_ = list_mounts(cluster, node_count)
    figures = {}
    for label, file_count, thread_count in (
            ("1_stream", 1, 1), ("8_streams", 8, 8), ("frames", total_mib // FRAME_MIB, 1)):
        names = [f"{label}.{1001 + index}.exr" for index in range(file_count)]
        for index, (transfer, mount) in enumerate(((write_file, writer), (read_file, reader))):
            loop_seconds = read_loop_seconds(cluster, index)
            seconds = run_streams(transfer, [mount / name for name in names],
                                  total_mib // file_count, thread_count)
            key = f"{transfer.__name__.removesuffix('_file')}_{label}"
            figures[f"{key}_mb_per_s"] = total_mib * MIB / 1e6 / seconds
            figures[f"{key}_loop_us_per_mib"] = (
                read_loop_seconds(cluster, index) - loop_seconds) * 1e6 / total_mib
        for name in names:
            (writer / name).unlink()

    deadline = time.monotonic() + 0.5
    figures["publish_alone_ms"] = measure_publishes(writer, lambda: time.monotonic() < deadline)
    paths = [writer / f"beside.{index}" for index in range(8)]
    streams = multiprocessing.Process(target=run_streams,
                                      args=(write_file, paths, total_mib // 8, 8))
    streams.start()
    figures["publish_beside_streams_ms"] = measure_publishes(writer, streams.is_alive)
    assert streams.exitcode == 0
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--mib", type=int, default=2048, help="of each case")
    parser.add_argument("--read-ahead-kib", type=int, help="replaces that of the mounts")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="a setting; the loop's CPU time includes its busy polling")
    options = parser.parse_args()
    with start_local_cluster(options.directory, options.nodes, options.set,
                             f"{8 * options.mib}M") as mounts:
        for mount in mounts if options.read_ahead_kib else ():
            Path(f"/sys/class/bdi/0:{os.minor(mount.stat().st_dev)}/read_ahead_kb").write_text(
                str(options.read_ahead_kib))
        figures = measure_cluster(options.directory, options.nodes, options.mib)
    print_report(**{key: round(value, 2) for key, value in figures.items()})


if __name__ == "__main__":
    main()
