#!/usr/bin/env python3
"""Times everyday programs on local disk, on Wutong and on peers, and prints a table of seconds."""

import argparse
import contextlib
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from compare import PEERS, format_values, start_cluster
from support import PROJECT_DIRECTORY, WUTONG, run_command

COMMAND_TIMEOUT_SECONDS = 1800
GIT = ["git", "-c", "user.name=bench", "-c", "user.email=bench@localhost"]


def run_tool(*arguments: object) -> str:
    return run_command(*arguments, timeout=COMMAND_TIMEOUT_SECONDS)


def prepare_inputs(directory: Path, file_count: int) -> None:
    """Makes a source tree, its archive and repository, and a texture."""
    generator = random.Random(1)
    for index in range(file_count):
        path = directory / f"tree/{index % 7}/{index % 8}/{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(int(generator.lognormvariate(8.5, 1.5))))
    run_tool("tar", "-cf", directory / "tree.tar", "-C", directory, "tree")
    git = [*GIT, "--git-dir", directory / "tree.git", "--work-tree", directory / "tree"]
    for arguments in (["init", "-q"], ["add", "-A"], ["commit", "-qm", "Add files"], ["gc", "-q"]):
        run_tool(*git, *arguments)
    run_tool("oiiotool", "--pattern", "noise:type=uniform:min=0:max=1", "2048x2048", 3, "-d",
             "uint8", "-o", directory / "texture.tif")


def commit_rows(paths: list[Path], commit_count: int = 50) -> None:
    def insert_rows(path: Path) -> None:
        with contextlib.closing(sqlite3.connect(path, COMMAND_TIMEOUT_SECONDS)) as database:
            database.execute("create table if not exists frames (frame)")
            for frame in range(commit_count):
                with database:
                    database.execute("insert into frames values (?)", (frame,))

    with ThreadPoolExecutor(len(paths)) as executor:
        list(executor.map(insert_rows, paths))
    with contextlib.closing(sqlite3.connect(paths[0])) as database:
        [(row_count,)] = database.execute("select count(*) from frames")
    if row_count != commit_count * len(paths):
        raise sqlite3.DatabaseError(f"row_count={row_count}, expected {commit_count * len(paths)}")


def import_new_modules(writer: Path, importer: Path, module_count: int = 100) -> None:
    (writer / "modules").mkdir()
    for index in range(module_count):
        (writer / f"modules/tool{index}.py").write_text(f"VALUE = {index}\n")
    run_tool(sys.executable, "-c", "import sys; sys.path.insert(0, sys.argv[1])\n"
             f"for i in range({module_count}): assert __import__(f'tool{{i}}').VALUE == i",
             importer / "modules")


def build_project(directory: Path, target: str) -> None:
    shutil.copytree(PROJECT_DIRECTORY, directory, ignore=shutil.ignore_patterns(".*", "build*"))
    run_tool("cmake", "-S", directory, "--preset", "default")
    run_tool("env", "CCACHE_DISABLE=1", "ninja", "-C", directory / "build", target)


def list_cases(inputs: Path, first: Path, second: Path,
               build_target: str) -> dict[str, Callable[[], object]]:
    """`first` and `second` are one directory on two nodes. Later cases use earlier output."""
    cases: dict[str, Callable[[], object]] = {
        "git clone": lambda: run_tool("git", "clone", "-q", "--no-hardlinks", inputs / "tree.git",
                                      first / "clone"),
        "git status, other node": lambda: run_tool("git", "-C", second / "clone", "status", "-s"),
        "rsync -a": lambda: run_tool("rsync", "-a", inputs / "tree", first / "rsync"),
        "cp -a": lambda: run_tool("cp", "-a", inputs / "tree", first / "cp"),
        "tar -x": lambda: run_tool("tar", "-xf", inputs / "tree.tar", "-C", first),
        "diff -r, other node": lambda: run_tool("diff", "-r", inputs / "tree", second / "tree"),
        "rm -r": lambda: run_tool("rm", "-r", first / "cp"),
        "SQLite, two nodes": lambda: commit_rows([first / "jobs.db", second / "jobs.db"]),
        "maketx": lambda: run_tool("maketx", "--threads", 4, "-o", first / "texture.tx",
                                   inputs / "texture.tif"),
        "Python import, other node": lambda: import_new_modules(first, second),
    }
    if build_target:
        cases["build"] = lambda: build_project(first / "project", build_target)
    return cases


@contextlib.contextmanager
def provide_mounts(system: str, options: argparse.Namespace) -> Iterator[list[Path]]:
    if system == "local":
        with tempfile.TemporaryDirectory(dir=options.directory) as name:
            yield [Path(name)] * 2
    else:
        with start_cluster(system, options) as mounts:
            yield mounts


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peer", action="append", choices=PEERS, default=[], dest="peers")
    parser.add_argument("--runs", type=int, default=3, help="of each case on each system")
    parser.add_argument("--file-count", type=int, default=1000, help="of the copied tree")
    parser.add_argument("--build-target", default="wutong",
                        help="of this project, built without ccache; empty to skip the build")
    parser.add_argument("--directory", default="/var/tmp", help="holds the clusters")
    parser.add_argument("--wutong", type=Path, default=WUTONG)
    parser.set_defaults(nodes=3, peer_servers=3, disk_size="4G")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    systems = ["local", "wutong", *options.peers]
    seconds: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    failures = set()
    with contextlib.ExitStack() as stack:
        inputs = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        prepare_inputs(inputs, options.file_count)
        mounts = {name: stack.enter_context(provide_mounts(name, options)) for name in systems}
        for run_index in range(options.runs):
            for system in systems:
                first, second = (mount / str(run_index) for mount in mounts[system][:2])
                os.mkdir(first)
                for case, run_case in list_cases(inputs, first, second,
                                                 options.build_target).items():
                    start = time.monotonic()
                    try:
                        run_case()
                    except (subprocess.SubprocessError, OSError, sqlite3.Error) as error:
                        print(f"{case} failed on {system}: {error}", file=sys.stderr)
                        failures.add((case, system))
                    seconds[case][system].append(time.monotonic() - start)
                    print(f"{system}: {case}: {seconds[case][system][-1]:.3f} s", file=sys.stderr)
                shutil.rmtree(first)
    print("| seconds: median (range) |", " | ".join(systems), "|")
    print("| --- " * (1 + len(systems)) + "|")
    for case, samples in seconds.items():
        cells = ["failed" if (case, system) in failures else format_values(samples[system])
                 for system in systems]
        print(f"| {case} |", " | ".join(cells), "|")
    return int(any(system == "wutong" for _, system in failures))


if __name__ == "__main__":
    sys.exit(main())
