#!/usr/bin/python3
"""Measures how the resync of a returning disk delays a Zipf read load served from disk.

`local` runs everything on a new local cluster. On separate machines, run `save-disk` on one storage
node and `populate` on each. Then run `read` on a node without a disk and `replace-disk` on the
first at the same time, and give their output files to `report`. The clocks must agree within 0.1 s.

`local` also has two controls. It reads a file outside the cluster during each run, so that a stall
of the device can be told from a stall of Wutong. And it replaces the resync with a plain `fio` copy
at the same rate, which shows the delay that the device itself causes.
"""

import argparse
import bisect
import json
import mmap
import multiprocessing
import os
import random
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import (MIB, WUTONG, Report, get_config_path, get_metric, print_report, run_command,
                     run_wutong, start_local_cluster)

FILE_BYTES = 64 * MIB
READ_BYTES = 128 << 10
READER_PROCESS_COUNT = 8
RESYNC_TIMEOUT_SECONDS = 3600
PROBE_BYTES = 4096
PROBE_INTERVAL_SECONDS = 0.005
# The load runs this long before the node stops, and again before it restarts.
BASELINE_SECONDS = 20

Sample = tuple[float, float]  # The Unix time of a read's start, and its latency in ms.


def make_header(path: Path, offset: int) -> bytes:
    return f"{path.name}:{offset}:".encode()


def populate_files(mount: Path, byte_count: int, file_bytes: int = FILE_BYTES) -> None:
    (mount / "assets").mkdir(exist_ok=True)
    for _ in range(byte_count // file_bytes):
        path = mount / "assets" / f"{random.getrandbits(64):016x}"
        contents = bytearray(random.randbytes(file_bytes))
        for offset in range(0, file_bytes, READ_BYTES):
            header = make_header(path, offset)
            contents[offset:offset + len(header)] = header
        path.write_bytes(contents)


def read_at_rate(paths: list[Path], rate: float, is_running: Callable[[], bool]) -> list[Sample]:
    """Poisson arrivals. A file is drawn with Zipf exponent 1, and an offset uniformly."""
    generator = random.Random()
    descriptors = [os.open(path, os.O_RDONLY | os.O_DIRECT) for path in paths]
    file_bytes = paths[0].stat().st_size
    weights = [1 / rank for rank in range(1, len(paths) + 1)]
    buffer = mmap.mmap(-1, READ_BYTES)
    samples = []
    arrival_time = time.time()
    while is_running():
        arrival_time += generator.expovariate(rate)
        index = generator.choices(range(len(paths)), weights)[0]
        offset = generator.randrange(0, file_bytes, READ_BYTES)
        # A read that waits for its predecessor counts from its arrival.
        start_time = arrival_time
        if (delay := arrival_time - time.time()) > 0:
            time.sleep(delay)
            start_time = time.time()
        size = os.preadv(descriptors[index], [buffer], offset)
        samples.append((start_time, 1000 * (time.time() - start_time)))
        header = make_header(paths[index], offset)
        if size != READ_BYTES or buffer[:len(header)] != header:
            raise RuntimeError(f"{paths[index]} has wrong contents at offset {offset}")
    return samples


def read_until(paths: list[Path], rate: float, end_time: float) -> list[Sample]:
    return read_at_rate(paths, rate, lambda: time.time() < end_time)


def run_read_load(mount: Path, rate: float, seconds: float) -> Report:
    paths = sorted((mount / "assets").iterdir())
    arguments = (paths, rate / READER_PROCESS_COUNT, time.time() + seconds)
    fetched_bytes = -get_metric(mount, "cache_replica_received_bytes_total")
    with multiprocessing.get_context("spawn").Pool(READER_PROCESS_COUNT) as pool:
        samples = sorted(sum(pool.starmap(read_until, [arguments] * READER_PROCESS_COUNT), []))
    fetched_bytes += get_metric(mount, "cache_replica_received_bytes_total")
    return {"samples": samples, "disk_fraction": fetched_bytes / READ_BYTES / len(samples)}


def probe_device(path: Path, seconds: float) -> list[Sample]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    buffer = mmap.mmap(-1, PROBE_BYTES)
    samples = []
    end_time = time.time() + seconds
    while (start_time := time.time()) < end_time:
        os.preadv(descriptor, [buffer], 0)
        samples.append((start_time, 1000 * (time.time() - start_time)))
        time.sleep(PROBE_INTERVAL_SECONDS)
    os.close(descriptor)
    return samples


def copy_with_fio(source_path: Path, mb_per_second: float, baseline_seconds: float) -> Report:
    """Like `replace_disk`, with a copy into a sparse file in place of the restart."""
    target_path = source_path.with_name("copy")
    events: Report = dict.fromkeys(("start", "down"), time.time())
    time.sleep(baseline_seconds)
    events["stop"] = events["restart"] = time.time()
    output = run_command(
        "fio", "--output-format=json", "--direct=1", f"--bs={READ_BYTES}", "--time_based",
        f"--runtime={baseline_seconds:.0f}", f"--rate={mb_per_second * 1e6:.0f}",
        "--name=source", f"--filename={source_path}", "--rw=read",
        "--name=target", f"--filename={target_path}", "--rw=write", "--size=16G",
        "--fallocate=truncate", f"--fdatasync={MIB // READ_BYTES}")
    events["complete"] = time.time()
    events["copied_bytes"] = json.loads(output)["jobs"][1]["write"]["io_bytes"]
    return events


def copy_disk(config_path: Path, source_name: str, target_name: str) -> None:
    directory = config_path.parent / tomllib.loads(config_path.read_text())["data_directory"]
    run_command("cp", "--sparse=always", directory / source_name, directory / target_name)


def save_disk(config_path: Path) -> None:
    run_wutong("node", "stop", "--config", config_path)
    copy_disk(config_path, "disk", "old-disk")
    run_wutong("node", "start", "--config", config_path)
    run_wutong("node", "wait", "--config", config_path)


def replace_disk(config_path: Path, baseline_seconds: float) -> Report:
    """Restarts the node with the disk that `save_disk` has copied, and waits for its resync."""
    events: Report = {"start": time.time()}
    time.sleep(baseline_seconds)
    events["stop"] = time.time()
    run_wutong("node", "stop", "--config", config_path)
    copy_disk(config_path, "old-disk", "disk")
    events["down"] = time.time()
    time.sleep(baseline_seconds)
    events["restart"] = time.time()
    run_wutong("node", "start", "--config", config_path)
    # One process: starting `wutong status` every 100 ms would itself delay the reads.
    run_wutong("node", "wait", "--config", config_path, "--timeout", RESYNC_TIMEOUT_SECONDS)
    events["complete"] = time.time()
    events["copied_bytes"] = get_metric(config_path, "resync_copied_bytes_total")
    return events


def compute_p99(samples: list[Sample], start_time: float, end_time: float) -> float:
    first, last = (bisect.bisect(samples, bound, key=lambda sample: sample[0])
                   for bound in (start_time, end_time))
    latencies = sorted(latency for _, latency in samples[first:last])
    return latencies[len(latencies) * 99 // 100] if latencies else float("nan")


def summarize_run(run: Report) -> Report:
    summary = {"mb_per_second": run["copied_bytes"] / 1e6 / (run["complete"] - run["restart"]),
               "seconds": run["complete"] - run["restart"]}
    if samples := run.get("samples"):
        healthy, down, resync = (compute_p99(samples, run[start] + margin, run[end])
                                 for start, margin, end in (("start", 1, "stop"),
                                                            ("down", 1, "restart"),
                                                            ("restart", 0, "complete")))
        summary |= {"healthy_p99_ms": healthy, "down_p99_ms": down, "resync_p99_ms": resync,
                    "ratio_to_down": resync / down, "ratio_to_healthy": resync / healthy,
                    "disk_fraction": run["disk_fraction"],
                    "load_covers_resync": float(samples[-1][0] > run["complete"] - 1)}
    if samples := run.get("device_samples"):
        summary |= {"device_down_p99_ms": compute_p99(samples, run["down"] + 1, run["restart"]),
                    "device_resync_p99_ms": compute_p99(samples, run["restart"], run["complete"])}
    return {name: round(value, 2) for name, value in summary.items()}


def draw_runs(runs: dict[str, Report], output_path: Path) -> None:
    from matplotlib import pyplot  # type: ignore[import]

    figure, all_axes = pyplot.subplots(1, len(runs), sharey=True, squeeze=False,
                                       figsize=(4.5 * len(runs), 3.2))
    for axes, (name, run) in zip(all_axes[0], runs.items()):
        seconds = range(1, int(run["samples"][-1][0] - run["start"]))
        axes.plot(seconds, [compute_p99(run["samples"], run["start"] + second,
                                        run["start"] + second + 1) for second in seconds])
        summary = summarize_run(run)
        for start, end, color, label in (
                ("stop", "restart", "gray", "node down"),
                ("restart", "complete", "orange", f"resync, {summary['mb_per_second']:.0f} MB/s")):
            axes.axvspan(run[start] - run["start"], run[end] - run["start"], color=color,
                         alpha=0.2, label=label)
        axes.set(title=f"{name}: p99 {summary['ratio_to_down']:.2f}x", xlabel="seconds",
                 yscale="log")
        axes.legend(fontsize="small")
        axes.grid(alpha=0.3)
    all_axes[0][0].set_ylabel("read p99 per second, ms")
    figure.tight_layout()
    figure.savefig(output_path, dpi=80)


def report_runs(runs: dict[str, Report], plot_path: Path | None) -> None:
    for name, run in runs.items():
        print_report(run=name, **summarize_run(run))
    if plot_path:
        draw_runs({name: run for name, run in runs.items() if "samples" in run}, plot_path)


def load_runs(paths: list[Path]) -> dict[str, Report]:
    runs: dict[str, Report] = {}
    for path in paths:
        runs.setdefault(path.name.split(".")[0], {}).update(json.loads(path.read_text()))
    return runs


def run_locally(options: argparse.Namespace) -> None:
    """Nodes 0 to 3 store the files, node 3 gets an old disk, and node 4 reads."""
    runs = {}
    settings = ["4:has_disk=false", "4:memory_budget=64M"]
    with (start_local_cluster(options.directory, 5, settings) as mounts,
          ThreadPoolExecutor() as executor):
        config_path = get_config_path(options.directory, 3)
        save_disk(config_path)
        list(executor.map(populate_files, mounts[:4], [options.mib * MIB] * 4))
        control_path = options.directory / "control"
        control_path.write_bytes(random.randbytes(FILE_BYTES))
        for _ in range(options.repetitions):
            for name in ("idle", "throttled", *options.controls):
                run_wutong("local", "down", options.directory)
                run_wutong("local", "up", options.directory, "--set",
                           f"is_background_throttled={json.dumps(name != 'unthrottled')}")
                if name == "idle":
                    runs[name] = replace_disk(config_path, 1)
                    continue
                slowdown = {"throttled": 7, "unthrottled": 2, "fio": 0}[name]
                seconds = (2 * options.baseline_seconds + 5
                           + slowdown * summarize_run(runs["idle"])["seconds"])
                load = executor.submit(run_read_load, mounts[4], options.rate, seconds)
                probe = executor.submit(probe_device, control_path, seconds)
                if name == "fio":
                    rate = summarize_run(runs["throttled"])["mb_per_second"]
                    events = copy_with_fio(control_path, rate, options.baseline_seconds)
                else:
                    events = replace_disk(config_path, options.baseline_seconds)
                runs[name] = events | load.result() | {"device_samples": probe.result()}
                control_path.with_name("copy").unlink(missing_ok=True)
            report_runs(runs, options.plot)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"It runs {WUTONG}.")
    subparsers = parser.add_subparsers(dest="command", required=True)
    local, save, populate, read, replace, report = map(
        subparsers.add_parser, ("local", "save-disk", "populate", "read", "replace-disk", "report"))
    local.add_argument("directory", type=Path, help="must not exist; is removed afterwards")
    local.add_argument("--repetitions", type=int, default=3)
    local.add_argument("--controls", nargs="*", choices=("fio", "unthrottled"),
                       default=["fio", "unthrottled"], help="the runs after each throttled one")
    for command in (populate, read):
        command.add_argument("mount", type=Path)
    for command in (local, populate):
        command.add_argument("--mib", type=int, default=1024, help="written by each storage node")
    for command in (local, read):
        command.add_argument("--rate", type=float, default=2000, help="reads of 128 KiB per second")
    read.add_argument("--seconds", type=float, required=True)
    for command in (save, replace):
        command.add_argument("config", type=Path, help="of a node whose disk is a file")
    replace.add_argument("--erase-this-nodes-disk", action="store_true", required=True)
    for command in (local, replace):
        command.add_argument("--baseline-seconds", type=float, default=BASELINE_SECONDS)
    report.add_argument("outputs", nargs="+", type=Path, help="named RUN.*")
    for command in (local, report):
        command.add_argument("--plot", type=Path, help="a .png or .svg file")

    options = parser.parse_args()
    match options.command:
        case "local":
            run_locally(options)
        case "save-disk":
            save_disk(options.config)
        case "populate":
            populate_files(options.mount, options.mib * MIB)
        case "read":
            print(json.dumps(run_read_load(options.mount, options.rate, options.seconds)))
        case "replace-disk":
            print(json.dumps(replace_disk(options.config, options.baseline_seconds)))
        case "report":
            report_runs(load_runs(options.outputs), options.plot)


if __name__ == "__main__":
    main()
