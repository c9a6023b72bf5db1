#!/usr/bin/env python3
"""Measures what snapshots, a quota and the crash timeout cost the case `end-to-end`.

Each run of each variant has a new local cluster, and the order is shuffled in each round. Prints
one JSON line per run to standard error, and then one per variant with the values of all its runs.
"""

import argparse
import json
import os
import random
import shlex
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import (WUTONG, Report, format_mounts, get_pid, print_report, run_command, run_wutong,
                     start_local_cluster)

SNAPSHOT_COUNT = 24
# `new-snapshot` takes its last snapshot this long after the start of the load.
SNAPSHOT_DELAY_SECONDS = 2
VARIANTS = ["default", "no-crash-timeout", "snapshots", "new-snapshot", "quota"]


def get_cpu_seconds(cluster: Path, node_count: int) -> float:
    """Returns the user and system time of all node processes."""
    texts = [Path(f"/proc/{get_pid(cluster, index)}/stat").read_text()
             for index in range(node_count)]
    ticks = sum(int(field) for text in texts for field in text.rpartition(")")[2].split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def get_quota_file_count(tree: Path) -> int:
    return int(json.loads(run_wutong("quota", "list", tree, "--json"))[0]["file_count"])


def prepare_variant(variant: str, tree: Path) -> None:
    if variant == "quota":
        run_wutong("quota", "set", tree, "--size=80T", "--files=500M")
        while get_quota_file_count(tree) == 0:
            time.sleep(0.1)
    snapshot_counts = {"snapshots": SNAPSHOT_COUNT, "new-snapshot": SNAPSHOT_COUNT - 1}
    for index in range(snapshot_counts.get(variant, 0)):
        (tree / f"hour-{index}").write_bytes(os.urandom(4096))
        run_wutong("snapshot", "create", tree.parent, f"hour-{index}")


def time_snapshot(mount: Path) -> float:
    """Returns the duration in seconds."""
    start_time = time.monotonic()
    run_wutong("snapshot", "create", mount, "under-load")
    return time.monotonic() - start_time


def measure_variant(variant: str, options: argparse.Namespace) -> Report:
    settings = ["crash_timeout_seconds=0"] if variant == "no-crash-timeout" else []
    values: Report = {}
    with (start_local_cluster(options.cluster, options.nodes, settings, "2G") as mounts,
          ThreadPoolExecutor(1) as executor):
        trees = [mount / "show" for mount in mounts]
        trees[0].mkdir()
        prepare_variant(variant, trees[0])
        start_cpu_seconds = get_cpu_seconds(options.cluster, options.nodes)
        output = executor.submit(run_command, *options.suite, format_mounts(trees), "end-to-end",
                                 "--keep", *options.suite_arguments)
        if variant == "new-snapshot":
            time.sleep(SNAPSHOT_DELAY_SECONDS)
            values["create_ms"] = round(1000 * time_snapshot(mounts[0]))
        report = json.loads(output.result())
        cpu_seconds = get_cpu_seconds(options.cluster, options.nodes) - start_cpu_seconds
    return values | {key: round(report[key]) for key in ("per_second", "p99_ms", "max_ms")} | {
        "cpu_us": round(1e6 * cpu_seconds / report["count"])}


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Arguments after -- go to the load generator.")
    parser.add_argument("cluster", type=Path, help="directory of the clusters; it must not exist")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=VARIANTS)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--runs", type=int, default=3, help="runs per variant")
    parser.add_argument("--suite", type=shlex.split, default=[WUTONG, "bench", "suite"],
                        help="the load generator; by default, `wutong bench suite`")
    separator_index = arguments.index("--") if "--" in arguments else len(arguments)
    options = parser.parse_args(arguments[:separator_index])
    options.cluster = options.cluster.resolve()
    options.suite_arguments = arguments[separator_index + 1:]
    return options


def main() -> None:
    options = parse_options(sys.argv[1:])
    samples: dict[str, Report] = {variant: defaultdict(list) for variant in options.variants}
    for _ in range(options.runs):
        for variant in random.sample(options.variants, len(options.variants)):
            values = measure_variant(variant, options)
            print(json.dumps({"variant": variant, **values}), file=sys.stderr)
            for key, value in values.items():
                samples[variant][key].append(value)
    for variant, values in samples.items():
        print_report(variant=variant, **values)


if __name__ == "__main__":
    main()
