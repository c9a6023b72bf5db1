#!/usr/bin/env python3
"""Times find, du, ls -lR and the commands du, rm and snapshot diff on trees of several shapes.

Prints JSON lines. The cluster is restarted before each walk, so no node has a cached lock or
block.
"""

import argparse
import itertools
import json
import os
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from support import WUTONG, get_resident_mib, list_mounts, print_report, run_command

NODE_COUNT = 4
WRITER_COUNT = 24
FILES_PER_TASK = 1000
FILE_CONTENTS = bytes(1024)
CHANGED_FILE_COUNT = 50


class Shape(NamedTuple):
    files_per_directory: int
    subdirectory_count: int


SHAPES = {"flat": Shape(1000, 1 << 30), "wide": Shape(1 << 30, 1), "deep": Shape(4, 2),
          "bushy": Shape(25, 8)}
PROGRAMS = {"find": ["find", "-name", "*.exr"], "du": ["du", "--inodes", "-s"],
            "ls": ["ls", "-lR"]}


def list_levels(shape: Shape, directory_count: int) -> Iterator[list[str]]:
    """Yields the relative paths of the directories at each depth."""
    level = ["."]
    while level:
        yield level
        directory_count -= len(level)
        children = (f"{parent}/d{index}" for parent in level
                    for index in range(shape.subdirectory_count))
        level = list(itertools.islice(children, directory_count))


def create_files(directory: Path, indexes: range) -> None:
    for index in indexes:
        (directory / f"frame.{index:07}.exr").write_bytes(FILE_CONTENTS)


def create_tree(mounts: list[Path], name: str, shape: Shape, file_count: int) -> None:
    files_per_directory = min(shape.files_per_directory, file_count)
    indexes = range(files_per_directory)
    roots = itertools.cycle(mount / f"{name}.partial" for mount in mounts)
    with ProcessPoolExecutor(WRITER_COUNT) as executor:
        for level in list_levels(shape, file_count // files_per_directory):
            list(executor.map(os.makedirs, [next(roots) / path for path in level]))
            tasks = [(next(roots) / path, indexes[first:first + FILES_PER_TASK])
                     for path in level for first in indexes[::FILES_PER_TASK]]
            list(executor.map(create_files, *zip(*tasks)))
    (mounts[0] / f"{name}.partial").rename(mounts[0] / name)


def restart_cluster(wutong: Path, cluster: Path) -> None:
    if cluster.exists():
        run_command(wutong, "local", "down", cluster)
    run_command(wutong, "local", "up", cluster, "--nodes", NODE_COUNT, "--disk-size=8G",
                "--set=disk_prewrite_size=0")


def time_walk(program: str, tree: Path, file_count: int) -> float:
    """Returns the duration in seconds."""
    start_time = time.monotonic()
    output = run_command("env", "-C", tree, "LC_ALL=C", *PROGRAMS[program])
    seconds = time.monotonic() - start_time
    # du also counts the directories.
    found_count = int(output.split()[0]) if program == "du" else output.count(".exr\n")
    if found_count < file_count:
        raise RuntimeError(f"{program} in {tree}: found_count={found_count}, expected {file_count}")
    return seconds


def time_removal(wutong: Path, tree: Path) -> float:
    """Returns the duration in seconds."""
    start_time = time.monotonic()
    run_command(wutong, "rm", "-r", "--rate=0", tree)
    return time.monotonic() - start_time


def time_list_removal(wutong: Path, tree: Path) -> float:
    """Returns the duration in seconds, with that of the find that lists the files."""
    start_time = time.monotonic()
    paths = run_command("find", tree, "-type", "f", "-print0")
    subprocess.run([wutong, "rm", "--stdin", "-0", "--rate=0"], input=paths, text=True, check=True)
    seconds = time.monotonic() - start_time
    run_command(wutong, "rm", "-r", tree)
    return seconds


def time_usage_scan(wutong: Path, tree: Path, file_count: int) -> float:
    """Returns the duration in seconds. The scan also reads the cluster's other trees."""
    start_time = time.monotonic()
    found_count = json.loads(run_command(wutong, "du", "--json", tree))["file_count"]
    if found_count != file_count:
        raise RuntimeError(f"wutong du {tree}: found_count={found_count}, expected {file_count}")
    return time.monotonic() - start_time


def take_snapshots(wutong: Path, tree: Path) -> None:
    """Takes the snapshots `old` and `new`, between which random files of the tree change."""
    paths = run_command("find", tree, "-type", "f").splitlines()
    run_command(wutong, "snapshot", "create", tree.parent, "old")
    for path in random.sample(paths, CHANGED_FILE_COUNT):
        Path(path).write_bytes(os.urandom(len(FILE_CONTENTS)))
    run_command(wutong, "snapshot", "create", tree.parent, "new")


def time_diff(wutong: Path, mount: Path) -> float:
    """Returns the duration in seconds. Deletes the snapshots of `take_snapshots`."""
    start_time = time.monotonic()
    output = run_command(wutong, "snapshot", "diff", mount, "old", "new")
    seconds = time.monotonic() - start_time
    if output.count(".exr\n") != CHANGED_FILE_COUNT:
        raise RuntimeError(f"snapshot diff: expected {CHANGED_FILE_COUNT} files, got {output!r}")
    for name in ("old", "new"):
        run_command(wutong, "snapshot", "delete", mount, name, "--wait")
    return seconds


def time_program(program: str, wutong: Path, tree: Path, file_count: int) -> float:
    match program:
        case "rm":
            return time_removal(wutong, tree)
        case "rm-list":
            return time_list_removal(wutong, tree)
        case "wutong-du":
            return time_usage_scan(wutong, tree, file_count)
        case "snapshot-diff":
            return time_diff(wutong, tree.parent)
    return time_walk(program, tree, file_count)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path,
                        help="directory of the cluster; a later run reuses its trees")
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=["flat"])
    parser.add_argument("--files", nargs="+", type=int, default=[100_000, 1_000_000],
                        help="file counts, each a multiple of 1000")
    parser.add_argument("--programs", nargs="+", default=list(PROGRAMS),
                        choices=[*PROGRAMS, "wutong-du", "rm", "rm-list", "snapshot-diff"],
                        help="after rm, the tree is created again for the next run")
    parser.add_argument("--runs", type=int, default=3, help="0 only creates the trees")
    parser.add_argument("--wutong", nargs="+", type=Path, default=[WUTONG],
                        help="several programs are run alternately")
    options = parser.parse_args()
    if any(count <= 0 or count % 1000 for count in options.files):
        parser.error(f"--files must be positive multiples of 1000, got {options.files}")
    return options


def main() -> None:
    options = parse_options()
    cluster = options.cluster.resolve()
    mounts = list_mounts(cluster, NODE_COUNT)
    trees = list(itertools.product(options.shapes, options.files))

    def prepare_tree(shape: str, file_count: int) -> Path:
        """Returns the tree's path on the last mount."""
        name = f"{shape}-{file_count}"
        if not (mounts[0] / name).exists():
            create_tree(mounts, name, SHAPES[shape], file_count)
        return mounts[-1] / name

    restart_cluster(options.wutong[0], cluster)
    try:
        for shape, file_count in trees:
            prepare_tree(shape, file_count)
        for _, (shape, file_count), program, wutong in itertools.product(
                range(options.runs), trees, options.programs, options.wutong):
            tree = prepare_tree(shape, file_count)
            if program == "snapshot-diff":
                take_snapshots(wutong, tree)
            restart_cluster(wutong, cluster)
            seconds = time_program(program, wutong, tree, file_count)
            print_report(wutong=wutong.name, shape=shape, files=file_count, program=program,
                         seconds=seconds, per_second=round(file_count / seconds),
                         peak_resident_mib=round(get_resident_mib(cluster, NODE_COUNT - 1, True)))
    finally:
        run_command(options.wutong[0], "local", "down", cluster)


if __name__ == "__main__":
    main()
