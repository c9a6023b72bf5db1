#!/usr/bin/env python3
"""Runs the standard cases alternately on Wutong and on a peer, and compares the results."""

import argparse
import contextlib
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from support import PROJECT_DIRECTORY, WUTONG, Report, format_mounts, list_mounts, run_command

PEERS = ["cephfs", "glusterfs", "moosefs", "seaweedfs"]
SET_UP_FAILURE_EXIT_CODE = 2
UNCOMPARED_KEYS = {"case", "mounts", "seed", "count"}
FAILURE_KEYS = ["error_count", "wrong_answer_count"]

# The values of every run, by case and JSON key.
Samples = dict[tuple[str, str], list[float]]


@contextlib.contextmanager
def start_cluster(system: str, options: argparse.Namespace) -> Iterator[list[Path]]:
    """Yields the mounts of a new cluster, then stops it and deletes its files."""
    directory = Path(tempfile.mkdtemp(prefix=f"{system}-", dir=options.directory)).resolve()
    command = [options.wutong, "local"] if system == "wutong" else [
        PROJECT_DIRECTORY / "bench/peers" / system]
    try:
        if system == "wutong":
            run_command(*command, "up", directory, "--nodes", options.nodes,
                        "--disk-size", options.disk_size)
        else:
            run_command(*command, "up", directory, options.peer_servers, options.nodes)
        yield list_mounts(directory, options.nodes)
    finally:
        if any(directory.iterdir()):
            run_command(*command, "down", directory)
        shutil.rmtree(directory)


def run_suite(system: str, options: argparse.Namespace) -> list[Report]:
    """Returns one report per case. Failed calls and wrong answers are counted in the reports."""
    with start_cluster(system, options) as mounts:
        command = [options.wutong, "bench", "suite", format_mounts(mounts), *options.cases,
                   "--fsync", *options.suite_arguments]
        result = subprocess.run(command, text=True, stdout=subprocess.PIPE)
    if result.returncode == SET_UP_FAILURE_EXIT_CODE or not result.stdout or result.returncode < 0:
        raise subprocess.CalledProcessError(result.returncode, command)
    return [json.loads(line) for line in result.stdout.splitlines()]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_values(values: list[float]) -> str:
    median, minimum, maximum = map(format_number,
                                   (statistics.median(values), min(values), max(values)))
    return f"{median} ({minimum}–{maximum})"


def format_ratio(key: str, own_values: list[float], peer_values: list[float]) -> str:
    """The ratio of the medians, oriented so that above 1 Wutong is faster."""
    numerator, denominator = statistics.median(own_values), statistics.median(peer_values)
    if key.endswith("_ms"):
        numerator, denominator = denominator, numerator
    return "" if key in FAILURE_KEYS or denominator == 0 else f"{numerator / denominator:.2f}"


def format_table(peer: str, own_samples: Samples, peer_samples: Samples) -> str:
    rows = [f"| Case | Measurement | wutong | {peer} | Speed-up |",
            "| --- | --- | ---: | ---: | ---: |"]
    for (case, key), own_values in own_samples.items():
        peer_values = peer_samples.get((case, key))
        if not peer_values or key in FAILURE_KEYS and not any(own_values + peer_values):
            continue
        rows.append(f"| {case} | {key} | {format_values(own_values)} | {format_values(peer_values)}"
                    f" | {format_ratio(key, own_values, peer_values)} |")
    return "\n".join(rows)


def parse_positive_integer(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Arguments after -- go to `wutong bench suite`.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("peer", choices=PEERS)
    parser.add_argument("cases", nargs="*", help="standard cases; all if none is named")
    parser.add_argument("--runs", type=parse_positive_integer, default=3, help="runs per system")
    parser.add_argument("--nodes", type=parse_positive_integer, default=16,
                        help="Wutong nodes, and mounts of the peer")
    parser.add_argument("--peer-servers", type=parse_positive_integer, default=8,
                        help="storage servers of the peer")
    parser.add_argument("--disk-size", default="2G", help="of each Wutong node")
    parser.add_argument("--directory", type=Path, default="/var/tmp",
                        help="parent of the clusters' temporary directories")
    parser.add_argument("--wutong", type=Path, default=WUTONG, help="the wutong program")
    separator_index = arguments.index("--") if "--" in arguments else len(arguments)
    options = parser.parse_intermixed_args(arguments[:separator_index])
    options.suite_arguments = arguments[separator_index + 1:]
    return options


def main() -> int:
    options = parse_options(sys.argv[1:])
    samples: dict[str, Samples] = {"wutong": defaultdict(list), options.peer: defaultdict(list)}
    try:
        for run_index in range(options.runs):
            for system, system_samples in samples.items():
                for report in run_suite(system, options):
                    print(json.dumps({"system": system, "run": run_index, **report}),
                          file=sys.stderr)
                    for key, value in report.items():
                        if key not in UNCOMPARED_KEYS:
                            system_samples[report["case"], key].append(value)
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"compare.py: {error}", file=sys.stderr)
        return SET_UP_FAILURE_EXIT_CODE
    print(format_table(options.peer, samples["wutong"], samples[options.peer]))
    return int(any(key in FAILURE_KEYS and any(values)
                   for (_, key), values in samples["wutong"].items()))


if __name__ == "__main__":
    sys.exit(main())
