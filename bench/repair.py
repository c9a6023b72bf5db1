#!/usr/bin/python3
"""Measures how soon two copies exist again after a disk swap, on machines with busy cores.

Run `populate` on every node. Then run `load` on every node but one that is no controller, and
`swap` on that one at the same time. Give all their outputs to `report`. The clocks must agree
within 0.1 s.

If `resync.py save-disk` has run on that node before `populate`, the node gets that old disk instead
of a new one, which measures the resync of a returning node.
"""

import argparse
import json
import multiprocessing
import os
import random
import shutil
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from resync import Sample, compute_p99, copy_disk, populate_files, read_at_rate
from support import MIB, WUTONG, Report, get_metric, print_report, run_wutong

FILE_BYTES = 4 * MIB
OPEN_FILE_COUNT = 200
READER_COUNT = 4
FRAME_BYTES = 64 << 10
FRAMES_PER_SECOND = 10


def occupy_core() -> None:
    while True:
        pass


def occupy_all_cores() -> None:
    for _ in os.sched_getaffinity(0):
        multiprocessing.Process(target=occupy_core, daemon=True).start()


def run_load(mount: Path, run_name: str, rate: float) -> Report:
    """Reads assets and publishes frames, until `swap` has ended."""
    paths = list((mount / "assets").iterdir())
    directory = mount / f"frames-{random.getrandbits(64):x}"
    directory.mkdir()
    fetched_bytes = -get_metric(mount, "cache_replica_received_bytes_total")
    is_running = True
    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(read_at_rate, random.sample(paths, OPEN_FILE_COUNT),
                                   rate / READER_COUNT, lambda: is_running)
                   for _ in range(READER_COUNT)]
        try:
            while not (mount / f"end-{run_name}").exists():
                for _ in range(FRAMES_PER_SECOND):
                    time.sleep(random.expovariate(FRAMES_PER_SECOND))
                    (directory / str(time.time_ns())).write_bytes(random.randbytes(FRAME_BYTES))
        finally:
            is_running = False
    fetched_bytes += get_metric(mount, "cache_replica_received_bytes_total")
    return {"samples": [(round(start, 2), round(latency, 2)) for reader in readers
                        for start, latency in reader.result()], "fetched_bytes": fetched_bytes}


def swap_disk(config_path: Path, run_name: str, baseline_seconds: float) -> Report:
    """Stops the node, replaces its disk, restarts it and waits until health is ok."""
    config = tomllib.loads(config_path.read_text())
    time.sleep(baseline_seconds / 2)  # The readers open their files.
    events: Report = {"start": time.time()}
    time.sleep(baseline_seconds)
    events["lost_bytes"] = get_metric(config_path, "node_disk_used_bytes")
    events["stop"] = time.time()
    run_wutong("node", "stop", "--config", config_path)
    data_directory = config_path.parent / config["data_directory"]
    if (data_directory / "old-disk").exists():
        copy_disk(config_path, "old-disk", "disk")
    else:
        shutil.rmtree(data_directory)
    time.sleep(baseline_seconds / 4)  # The substitutes copy the recent writes.
    events["restart"] = time.time()
    run_wutong("node", "start", "--config", config_path)
    run_wutong("node", "wait", "--config", config_path, "--timeout", 86400)
    events["complete"] = time.time()
    (config_path.parent / config["mount_point"] / f"end-{run_name}").touch()
    return events


def report_run(paths: list[Path]) -> None:
    outputs = [json.loads(path.read_text()) for path in paths]
    [events] = [output for output in outputs if "complete" in output]
    samples: list[Sample] = sorted(sample for output in outputs
                                   for sample in output.get("samples", []))
    seconds = events["complete"] - events["restart"]
    healthy = compute_p99(samples, events["start"], events["stop"])
    repair = compute_p99(samples, events["restart"], events["complete"])
    print_report(lost_mb=events["lost_bytes"] / 1e6, seconds=seconds,
                 mb_per_second=events["lost_bytes"] / 1e6 / seconds, healthy_p99_ms=healthy,
                 repair_p99_ms=repair, ratio=repair / healthy, read_count=len(samples),
                 fetched_kib_per_read=sum(output.get("fetched_bytes", 0) for output in outputs)
                 / 1024 / len(samples))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"It runs {WUTONG}.")
    subparsers = parser.add_subparsers(dest="command", required=True)
    populate, load, swap, report = map(subparsers.add_parser,
                                       ("populate", "load", "swap", "report"))
    for command in (populate, load):
        command.add_argument("mount", type=Path)
    populate.add_argument("--mib", type=int, default=1024)
    load.add_argument("--rate", type=float, default=50, help="reads of 128 KiB per second")
    swap.add_argument("config", type=Path, help="of a node whose disk is in its data directory")
    swap.add_argument("--erase-this-nodes-disk", action="store_true", required=True)
    swap.add_argument("--baseline-seconds", type=float, default=20)
    for command in (load, swap):
        command.add_argument("--run", required=True, help="a name that no earlier run has used")
    report.add_argument("outputs", nargs="+", type=Path)

    options = parser.parse_args()
    match options.command:
        case "populate":
            populate_files(options.mount, options.mib * MIB, FILE_BYTES)
        case "load":
            occupy_all_cores()
            print(json.dumps(run_load(options.mount, options.run, options.rate)))
        case "swap":
            occupy_all_cores()
            print(json.dumps(swap_disk(options.config, options.run, options.baseline_seconds)))
        case "report":
            report_run(options.outputs)


if __name__ == "__main__":
    main()
