#!/usr/bin/python3
"""Measures hundreds of node processes on one machine. docs/scale.md has the results."""

import argparse
import contextlib
import functools
import json
import os
import shutil
import signal
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from night_load import NightLoad
from support import (format_mounts, get_metric, get_pid, get_resident_mib, list_mounts,
                     print_report, run_command, run_wutong, start_local_cluster, wait_for_health)

PAUSE_SECONDS = 20
DOWNTIME_SECONDS = 7
# Each fault's start, in seconds of the load.
FAULT_TIMES = {"pause": 8, "kill": 34, "kill_controller": 48, "old_disk": 62}
FAULT_LOAD_SECONDS = 78
STAT_THREADS_PER_NODE = 8
STAT_INTERVAL_SECONDS = 2
LISTED_FILE_COUNT = 100_000
PROCESS_START_SECONDS = 5
RESET_PEAK_MEMORY = "5"  # See clear_refs in proc(5).


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def stat_until_cacheable(directory: Path) -> float:
    """Returns the seconds of the slowest call. All threads make their calls at the same times."""
    longest_seconds = 0.0
    while True:
        time.sleep(-time.time() % STAT_INTERVAL_SECONDS)
        start_time = time.time()
        # A directory that is not cacheable reports the current time.
        is_cacheable = directory.stat().st_mtime < start_time - 1
        longest_seconds = max(longest_seconds, time.time() - start_time)
        if is_cacheable:
            return longest_seconds


def stat_from_threads(directory: Path) -> float:
    with ThreadPoolExecutor(STAT_THREADS_PER_NODE) as executor:
        return max(executor.map(stat_until_cacheable, [directory] * STAT_THREADS_PER_NODE))


def count_entries(directory: Path, start_time: float) -> int:
    sleep_until(start_time)
    with os.scandir(directory) as entries:
        return sum(1 for _ in entries)


class Benchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster: Path = options.directory / "cluster"
        self.mounts = list_mounts(self.cluster, options.nodes)

    def list_peak_memory(self) -> list[float]:
        return [get_resident_mib(self.cluster, index, is_peak=True)
                for index in range(len(self.mounts))]

    def find_active_controller(self) -> int:
        status = json.loads(run_wutong("status", self.mounts[-1], "--json"))
        return next(int(node["name"].removeprefix("node")) for node in status["nodes"]
                    if node["address"] == status["active_controller"])

    def create_load(self, seconds: float, faulty_indexes: set[int]) -> NightLoad:
        arguments = ["--seconds", seconds, "--rate", self.options.rate, "--directories", 32,
                     "--size", "1-8192", "--retain", 2, "--asset-loads", 0,
                     "--timeline", self.options.directory / "timeline.csv"]
        return NightLoad(self.mounts, self.options.directory / "load", arguments, faulty_indexes)

    def count_fences(self) -> int:
        return sum(path.read_text(errors="replace").count("fencing incarnation")
                   for path in self.cluster.glob("node/*/log"))

    def check_file_system(self) -> None:
        wait_for_health(self.mounts[-1])
        run_wutong("fsck", "--data", self.mounts[-1])

    @contextlib.contextmanager
    def pause_node(self, index: int) -> Iterator[None]:
        os.kill(get_pid(self.cluster, index), signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(get_pid(self.cluster, index), signal.SIGCONT)

    def crash_node(self, load: NightLoad, index: int, old_data: Path | None = None) -> None:
        """Kills the node and its load, and restarts both after DOWNTIME_SECONDS."""
        load.kill_process(index)
        os.kill(get_pid(self.cluster, index), signal.SIGKILL)
        time.sleep(DOWNTIME_SECONDS)
        if old_data:
            shutil.rmtree(self.cluster / f"node/{index}/data")
            old_data.rename(self.cluster / f"node/{index}/data")
        run_wutong("local", "start", self.cluster, index)
        load.start_process(index)

    def measure_faults(self) -> None:
        """Pauses a node, kills one, kills the active controller, and restores an old disk."""
        indexes = {"pause": 4, "kill": 6, "kill_controller": self.find_active_controller(),
                   "old_disk": 8}
        old_data = self.cluster / "old-data"
        with self.pause_node(indexes["old_disk"]):
            run_command("cp", "-a", self.cluster / f"node/{indexes['old_disk']}/data", old_data)
        fence_count = self.count_fences()
        fault_times = {}
        with self.create_load(FAULT_LOAD_SECONDS, set(indexes.values())) as load:
            start_time = load.wait_for_start_time()
            for name, index in indexes.items():
                sleep_until(start_time + FAULT_TIMES[name])
                if name == "kill_controller" and self.find_active_controller() != index:
                    raise SystemExit(f"node {index} is no longer the active controller")
                fault_times[name] = time.time()
                if fault_times[name] + DOWNTIME_SECONDS > start_time + FAULT_LOAD_SECONDS:
                    raise SystemExit(f"the earlier faults took too long to inject {name}")
                if name == "pause":
                    with self.pause_node(index):
                        time.sleep(PAUSE_SECONDS)
                else:
                    self.crash_node(load, index, old_data if name == "old_disk" else None)
                return_time = time.time()
                wait_for_health(self.mounts[-1])
                print_report(fault=name, unix_time=fault_times[name],
                             seconds_until_healthy=time.time() - return_time)
            report = load.wait_for_report()
        # An operation belongs to the last fault before its end.
        longest_seconds = dict.fromkeys(["no_fault", *indexes], 0.0)
        for operation in load.list_slow_operations():
            end_time = operation.start_time + operation.seconds
            name = next((name for name in reversed(indexes) if fault_times[name] < end_time),
                        "no_fault")
            if operation.node_index != indexes.get(name):
                longest_seconds[name] = max(longest_seconds[name], operation.seconds)
        self.check_file_system()
        print_report(**report, longest_seconds_elsewhere=longest_seconds,
                     fence_count=self.count_fences() - fence_count,
                     peak_resident_mib=max(self.list_peak_memory()))

    def measure_night(self) -> None:
        """Runs the load with no fault, until its parent directory is cacheable again."""
        fence_count = self.count_fences()
        with self.create_load(self.options.seconds, set()) as load:
            report = load.wait_for_report()
        peaks = self.list_peak_memory()
        self.check_file_system()
        print_report(**report, fence_count=self.count_fences() - fence_count,
                     median_peak_resident_mib=statistics.median(peaks),
                     peak_resident_mib=max(peaks))

    def measure_quiet_directory(self) -> None:
        """Every node writes into a directory, and then stats it until it is cacheable again."""
        directories = [mount / "quiet" for mount in self.mounts]
        directories[-1].mkdir()
        # Thousands of threads in one process would measure the interpreter's lock.
        with ProcessPoolExecutor(len(directories)) as executor:
            list(executor.map(Path.touch, [path / path.parent.name for path in directories]))
            latencies = list(executor.map(stat_from_threads, directories))
        peaks = self.list_peak_memory()
        print_report(longest_stat_seconds=max(latencies), peak_resident_mib=max(peaks),
                     median_peak_resident_mib=statistics.median(peaks))

    def measure_listing(self) -> None:
        """Every node lists one large directory, starting at the same moment."""
        run_wutong("bench", "publish", "--mounts", format_mounts(self.mounts[-10:]), "--threads", 8,
                   "--files", LISTED_FILE_COUNT, "--seconds", 120, "--size", 1, "--keep",
                   "--seed", 1)
        path = Path("bench-1/shot0")
        for index in range(len(self.mounts)):
            Path(f"/proc/{get_pid(self.cluster, index)}/clear_refs").write_text(RESET_PEAK_MEMORY)
        initial_peaks = self.list_peak_memory()
        start_time = time.time() + PROCESS_START_SECONDS
        with ProcessPoolExecutor(len(self.mounts)) as executor:
            entry_counts = set(executor.map(functools.partial(count_entries, start_time=start_time),
                                            [mount / path for mount in self.mounts]))
            seconds = time.time() - start_time
        if entry_counts != {LISTED_FILE_COUNT}:
            raise SystemExit(f"listings had {entry_counts} entries, expected {LISTED_FILE_COUNT}")
        peaks = self.list_peak_memory()
        growths = [peak - initial for peak, initial in zip(peaks, initial_peaks)]
        print_report(seconds=seconds, peak_resident_mib=max(peaks), highest_growth_mib=max(growths),
                     median_growth_mib=statistics.median(growths))

    def measure_burst(self) -> None:
        """Publishes from every node into one new directory."""
        print(run_wutong("bench", "publish", "--mounts", format_mounts(self.mounts), "--files",
                         320 * len(self.mounts), "--seconds", 60, "--size", "1-8192", "--keep"),
              end="", flush=True)

    def measure_restart(self) -> None:
        """Kills and restarts every node, after each has published."""
        run_wutong("bench", "publish", "--mounts", format_mounts(self.mounts), "--threads", 1,
                   "--files", 20 * len(self.mounts), "--seconds", 60, "--keep")
        run_wutong("local", "down", self.cluster)
        start_time = time.monotonic()
        run_wutong("local", "up", self.cluster)
        seconds = time.monotonic() - start_time
        peaks = self.list_peak_memory()
        controller_peak = peaks.pop(self.find_active_controller())
        self.check_file_system()
        print_report(seconds=seconds, active_controller_peak_mib=controller_peak,
                     median_peak_mib=statistics.median(peaks), highest_other_peak_mib=max(peaks),
                     incarnation_count=sum(get_metric(mount, "node_incarnations_total")
                                           for mount in self.mounts))

    def run_scenarios(self) -> None:
        self.options.directory.mkdir()
        settings = ["memory_budget=64M", *self.options.settings]
        with start_local_cluster(self.cluster, len(self.mounts), settings, disk_size="256M"):
            try:
                time.sleep(self.options.idle_seconds)
                for scenario in self.options.scenarios:
                    getattr(self, f"measure_{scenario}")()
            finally:
                lines = [f"{line} [node{path.parent.name}]\n"
                         for path in self.cluster.glob("node/*/log")
                         for line in path.read_text(errors="replace").splitlines()]
                (self.options.directory / "nodes.log").write_text("".join(sorted(lines)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path,
                        help="must not exist; receives timeline.csv and nodes.log")
    parser.add_argument("scenarios", nargs="+",
                        choices=("faults", "night", "quiet_directory", "listing", "burst",
                                 "restart"),
                        help="run in turn on one cluster; at most one of faults and night")
    parser.add_argument("--nodes", type=int, default=400, help="at least 10")
    parser.add_argument("--rate", type=int, default=1200, help="faults, night: publishes/s")
    parser.add_argument("--seconds", type=int, default=70, help="night: length of the load")
    parser.add_argument("--idle-seconds", type=int, default=0, help="before the first scenario")
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    if options.nodes < 10:
        parser.error(f"--nodes must be at least 10, not {options.nodes}")
    if sum(scenario in ("faults", "night") for scenario in options.scenarios) > 1:
        parser.error("only one of the scenarios may be faults or night")
    Benchmark(options).run_scenarios()


if __name__ == "__main__":
    main()
