#!/usr/bin/python3
"""Restarts each storage node in order while two other nodes publish, and prints the longest stall.

The first three nodes are controllers, so the restarts include the active one and etcd's leader.
"""

import argparse
import csv
import json
import subprocess
import time
from pathlib import Path

from support import (WUTONG, format_mounts, get_config_path, print_report, run_wutong,
                     start_local_cluster)

SECONDS_PER_NODE = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist; is removed afterwards")
    parser.add_argument("--nodes", type=int, default=4, help="the number of storage nodes")
    options = parser.parse_args()
    count = options.nodes
    settings = [f"{index}:has_disk=false" for index in (count, count + 1)]
    with start_local_cluster(options.directory, count + 2, settings) as mounts:
        timeline_path = options.directory / "timeline.csv"
        arguments = ("bench", "publish", "--mounts", format_mounts(mounts[count:]), "--rename",
                     "--threads", 2, "--size", "1024-32768", "--directories", 8,
                     "--seconds", SECONDS_PER_NODE * count + 3, "--timeline", timeline_path)
        with subprocess.Popen([WUTONG, *map(str, arguments)], stdout=subprocess.PIPE) as load:
            start_time = time.monotonic()
            for index in range(count):
                time.sleep(max(0, start_time + 2 + SECONDS_PER_NODE * index - time.monotonic()))
                run_wutong("node", "stop", "--config", get_config_path(options.directory, index))
                run_wutong("local", "start", options.directory, index)
            if load.poll() is not None:
                raise SystemExit("the load ended before the last restart")
            report = json.loads(load.communicate()[0])
        longest_ms = [0.0] * count
        with timeline_path.open() as timeline:
            for row in csv.DictReader(timeline):
                index = min(int(max(0, float(row["seconds"]) - 2)) // SECONDS_PER_NODE, count - 1)
                longest_ms[index] = max(longest_ms[index], float(row["max_ms"]))
        print_report(**{name: report[name]
                        for name in ("error_count", "wrong_answer_count", "p50_ms", "p99_ms")},
                     longest_ms_by_node=longest_ms)


if __name__ == "__main__":
    main()
