#!/usr/bin/python3
"""Draws the CSV files of `wutong bench publish --timeline`, one column of charts for each."""

import argparse
import csv
import math
from pathlib import Path

from matplotlib import pyplot  # type: ignore[import]


def read_columns(path: Path) -> dict[str, list[float]]:
    with path.open() as file:
        rows = list(csv.DictReader(file))
    if not rows:
        raise SystemExit(f"{path} has no rows")
    return {name: [float(row[name]) for row in rows] for name in rows[0]}


def draw_timelines(paths: list[Path], output_path: Path) -> None:
    figure, axes = pyplot.subplots(
        2, len(paths), sharex="col", squeeze=False, figsize=(max(7, 4.5 * len(paths)), 4.5)
    )
    for path, rate_axes, latency_axes in zip(paths, *axes):
        columns = read_columns(path)
        rate_axes.plot(columns["seconds"], columns["per_second"], linewidth=1)
        rate_axes.set(title=path.stem, ylabel="publishes/s", ylim=(0, None))
        for name in ("max", "p99", "p50"):
            # An interval in which no publish ended has no latency.
            values = [value or math.nan for value in columns[f"{name}_ms"]]
            latency_axes.plot(columns["seconds"], values, label=name, linewidth=1)
        latency_axes.set(xlabel="seconds", ylabel="latency, ms", yscale="log")
        latency_axes.legend(fontsize="small")
        rate_axes.grid(alpha=0.3)
        latency_axes.grid(alpha=0.3)
    figure.tight_layout()
    figure.savefig(output_path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timelines", nargs="+", type=Path, help="each file's name is its title")
    parser.add_argument("--output", required=True, type=Path, help="a .png or .svg file")
    arguments = parser.parse_args()
    draw_timelines(arguments.timelines, arguments.output)


if __name__ == "__main__":
    main()
