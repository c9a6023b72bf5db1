#!/usr/bin/env python3
"""Measures walks, deletion and program start-up on a cluster from `wutong local up`.

Each scenario prints JSON lines, and leaves no files behind.
"""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from support import (MIB, WUTONG, Report, format_mounts, get_metric, get_resident_mib,
                     list_mounts, print_report, run_command)

SEARCH_PATH_LENGTH = 40
MODULES_PER_DIRECTORY = 100
START_UP_RUN_COUNT = 21
RECREATION_COUNT = 2500
LISTING_INTERVAL_SECONDS = 0.2
# Longer than the delay before an unlinked inode is freed, and than a store checkpoint.
SETTLING_SECONDS = 10
# Longer than the expiry of tombstones, the compaction after it and the return of free memory.
CYCLE_SETTLING_SECONDS = 40
# Every interval includes a store checkpoint.
PUBLISH_SECONDS = 5


def time_command(*arguments: object, environment: dict[str, str] | None = None) -> float:
    start_time = time.monotonic()
    subprocess.run([str(argument) for argument in arguments], check=True, env=environment,
                   stdout=subprocess.DEVNULL)
    return time.monotonic() - start_time


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.mounts = list_mounts(options.cluster, len(os.listdir(options.cluster / "mnt")))

    def run_wutong(self, *arguments: object) -> Report:
        report: Report = json.loads(run_command(self.options.wutong, *arguments))
        return report

    def publish_files(self, mounts: list[Path], *arguments: object) -> Report:
        return self.run_wutong("bench", "publish", "--mounts", format_mounts(mounts), "--keep",
                               *arguments)

    def create_tree(self, file_count: int, directory_count: int) -> tuple[Path, float]:
        """Returns the tree's path on the last mount, whose caches stay cold, and files/s."""
        report = self.publish_files(self.mounts[:-1], "--files", file_count, "--directories",
                                    directory_count, "--size", self.options.file_size,
                                    "--seconds", 86400, "--threads", 32, "--max-mib", 1 << 20)
        return self.mounts[-1] / f"bench-{report['seed']}", report["per_second"]

    def remove_tree(self, tree: Path) -> float:
        rate_option = [] if self.options.rate is None else ["--rate", self.options.rate]
        return time_command(self.options.wutong, "rm", "-r", *rate_option, tree)

    def remove_trees_with_rm(self, trees: list[Path]) -> float:
        """Runs one `rm -rf` per tree; the processes rotate over the mounts."""
        start_time = time.monotonic()
        paths = [self.mounts[-1 - index % len(self.mounts)] / tree.name
                 for index, tree in enumerate(trees)]
        with ThreadPoolExecutor(len(paths)) as executor:
            list(executor.map(lambda path: run_command("rm", "-rf", path), paths))
        return time.monotonic() - start_time

    def get_cpu_seconds(self) -> float:
        return sum(get_metric(mount, "node_cpu_microseconds_total") for mount in self.mounts) / 1e6

    def get_usage(self) -> Report:
        space = shutil.disk_usage(self.mounts[0])
        resident_mib = [get_resident_mib(self.options.cluster, index)
                        for index in range(len(self.mounts))]
        return {"used_mib": space.used / MIB,
                "max_resident_mib": max(resident_mib),
                "median_resident_mib": statistics.median(resident_mib)}


def measure_walks(cluster: Cluster) -> None:
    """du, ls -lR, find and wutong rm -r at a tenth of the counts and at the counts."""
    options = cluster.options
    for divisor in (10, 1):
        file_count = options.files // divisor
        directory_count = max(options.directories // divisor, 1)
        tree, create_rate = cluster.create_tree(file_count, directory_count)
        # Otherwise only the small tree would be in the cache from the preceding walk.
        ls_tree, find_tree = (mount / tree.name for mount in cluster.mounts[:2])
        print_report(
            files=file_count, directories=directory_count, create_per_second=create_rate,
            du_per_second=file_count / time_command("du", "-s", tree),
            ls_per_second=file_count / time_command("ls", "-lRU", ls_tree),
            find_per_second=file_count / time_command("find", find_tree, "-name", "*.tmp"),
            remove_per_second=file_count / cluster.remove_tree(tree),
            peak_resident_mib=get_resident_mib(options.cluster, len(cluster.mounts) - 1,
                                               is_peak=True))


def measure_deletion(cluster: Cluster) -> None:
    """Publish latency on all nodes before and during the deletion of the files."""
    options = cluster.options
    empty_mib = cluster.get_usage()["used_mib"]
    tree_count = max(options.rm_processes, 1)
    trees = [cluster.create_tree(options.files // tree_count,
                                 max(options.directories // tree_count, 1))[0]
             for _ in range(tree_count)]
    published_trees = []

    def measure_p99() -> float:
        report = cluster.publish_files(cluster.mounts, "--rate", options.publish_rate,
                                       "--seconds", PUBLISH_SECONDS)
        published_trees.append(cluster.mounts[0] / f"bench-{report['seed']}")
        return round(float(report["p99_ms"]), 1)

    time.sleep(SETTLING_SECONDS)
    full_mib = cluster.get_usage()["used_mib"]
    idle_p99s = [measure_p99() for _ in range(3)]
    deletion_p99s = []
    with ThreadPoolExecutor() as executor:
        deletion = (executor.submit(cluster.remove_trees_with_rm, trees)
                    if options.rm_processes else executor.submit(cluster.remove_tree, trees[0]))
        while not deletion.done():
            deletion_p99s.append(measure_p99())
    for published_tree in published_trees:
        cluster.remove_tree(published_tree)
    time.sleep(SETTLING_SECONDS)
    print_report(files=options.files, remove_per_second=options.files / deletion.result(),
                 idle_p99_ms=idle_p99s, deletion_p99_ms=deletion_p99s,
                 ratio=statistics.median(deletion_p99s) / statistics.median(idle_p99s),
                 used_mib=[round(mib) for mib in (empty_mib, full_mib,
                                                  cluster.get_usage()["used_mib"])])


def measure_cycles(cluster: Cluster) -> None:
    """Speed, disk use and memory over ten cycles of creating and deleting the files."""
    options = cluster.options
    print_report(cycle=0, **cluster.get_usage())
    for cycle in range(1, 11):
        start_cpu_seconds = cluster.get_cpu_seconds()
        tree, create_rate = cluster.create_tree(options.files, options.directories)
        full_mib = cluster.get_usage()["used_mib"]
        remove_rate = options.files / cluster.remove_tree(tree)
        time.sleep(CYCLE_SETTLING_SECONDS)
        print_report(cycle=cycle, create_per_second=create_rate, remove_per_second=remove_rate,
                     node_cpu_seconds=cluster.get_cpu_seconds() - start_cpu_seconds,
                     full_used_mib=full_mib, **cluster.get_usage())


def create_search_path(root: Path) -> None:
    """Each directory has modules, of which the programs import the first."""
    for index in range(SEARCH_PATH_LENGTH):
        directory = root / f"package{index}"
        directory.mkdir(parents=True)
        for number in range(MODULES_PER_DIRECTORY):
            (directory / f"tool_{index}_{number}.py").write_text(
                "".join(f"def get_value_{line}(): return {line}\n" for line in range(100)))


def measure_start_up(cluster: Cluster) -> None:
    """Warm start-up with the search path on Wutong and on local disk, in alternating runs."""
    imports = "import json, logging, argparse, " + ", ".join(
        f"tool_{index}_0" for index in range(SEARCH_PATH_LENGTH))
    commands = {"python": [sys.executable, "-c", imports],
                "blender": ["blender", "--background", "--factory-startup", "--python-exit-code",
                            "1", "--python-use-system-env", "--python-expr", imports]}
    name = f"search-path-{random.getrandbits(32)}"
    create_search_path(cluster.mounts[0] / name)
    with tempfile.TemporaryDirectory(dir=cluster.options.cluster) as local_root:
        create_search_path(Path(local_root))
        environments = [
            {"PATH": os.defpath, "PYTHONPATH": ":".join(
                f"{root}/package{index}" for index in range(SEARCH_PATH_LENGTH))}
            for root in (local_root, cluster.mounts[-1] / name)]
        for program, command in commands.items():
            runs = [[time_command(*command, environment=environment)
                     for environment in environments] for _ in range(START_UP_RUN_COUNT)]
            local_ms, wutong_ms = (1000 * statistics.median(times) for times in zip(*runs[2:]))
            print_report(program=program, local_ms=local_ms, wutong_ms=wutong_ms,
                         ratio=wutong_ms / local_ms)
    cluster.remove_tree(cluster.mounts[-1] / name)


def recreate_files(directory: Path, names: list[str]) -> float:
    """Returns the duration in seconds."""
    start_time = time.monotonic()
    for name in names:
        (directory / name).unlink()
        (directory / name).touch()
    return time.monotonic() - start_time


def time_listing(directory: Path) -> float:
    start_time = time.monotonic()
    os.listdir(directory)
    return time.monotonic() - start_time


def time_recreation_and_listing(writer: Path, reader: Path, names: list[str],
                                interval_seconds: float) -> tuple[float, float]:
    """Returns the seconds of the recreation, and the mean seconds of a concurrent listing."""
    # A thread would wait for the interpreter lock after each system call.
    with ProcessPoolExecutor(1) as executor:
        recreation = executor.submit(recreate_files, writer, names)
        list_seconds = []
        while not recreation.done():
            list_seconds.append(time_listing(reader))
            time.sleep(interval_seconds)
    return recreation.result(), statistics.mean(list_seconds)


def measure_listing(cluster: Cluster) -> None:
    """One node recreates a directory's names: alone, while another node lists it in a loop, and
    while that node lists it five times per second."""
    for name_count in (1000, 10_000):
        directory_name = f"listing-{random.getrandbits(32)}"
        writer, reader = (cluster.mounts[index] / directory_name for index in (0, 1))
        names = [f"frame{index}" for index in range(name_count)]
        writer.mkdir()
        for name in names:
            (writer / name).touch()
        names = (names * RECREATION_COUNT)[:RECREATION_COUNT]
        # Unlinked inodes are freed 2 s later, which a first run would not include.
        _, alone_seconds = (recreate_files(writer, names) for _ in range(2))
        first_seconds = time_listing(reader)
        cached_seconds = statistics.median(time_listing(reader) for _ in range(9))
        loop_seconds, loop_listing_seconds = time_recreation_and_listing(writer, reader, names, 0)
        periodic_seconds, periodic_listing_seconds = time_recreation_and_listing(
            writer, reader, names, LISTING_INTERVAL_SECONDS)
        print_report(names=name_count, alone_per_second=RECREATION_COUNT / alone_seconds,
                     loop_slowdown=loop_seconds / alone_seconds,
                     periodic_slowdown=periodic_seconds / alone_seconds,
                     first_listing_ms=1000 * first_seconds, cached_listing_ms=1000 * cached_seconds,
                     loop_listing_ms=1000 * loop_listing_seconds,
                     periodic_listing_ms=1000 * periodic_listing_seconds)
        cluster.remove_tree(writer)


SCENARIOS: dict[str, Callable[[Cluster], None]] = {
    "walks": measure_walks, "deletion": measure_deletion, "cycles": measure_cycles,
    "start-up": measure_start_up, "listing": measure_listing}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS, help=" ".join(
        f"{name}: {function.__doc__}" for name, function in SCENARIOS.items()))
    parser.add_argument("cluster", type=Path, help="the directory of a running local cluster")
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--directories", type=int, default=1000)
    parser.add_argument("--file-size", type=int, default=1024, help="in bytes")
    parser.add_argument("--rate", type=int, help="for `wutong rm`")
    parser.add_argument("--rm-processes", type=int, default=0,
                        help="`deletion` uses this many `rm -rf` instead of `wutong rm`")
    parser.add_argument("--publish-rate", type=int, default=1000, help="during `deletion`")
    parser.add_argument("--wutong", type=Path, default=WUTONG)
    options = parser.parse_args()
    options.cluster = options.cluster.resolve()
    if not (options.cluster / "mnt/2").is_mount():
        parser.error(f"{options.cluster} is not a running local cluster of at least 3 nodes")
    SCENARIOS[options.scenario](Cluster(options))


if __name__ == "__main__":
    main()
