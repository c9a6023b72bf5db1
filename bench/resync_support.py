"""What the benchmarks of repair share. WUTONG_BINARY overrides build/wutong."""

import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

MIB = 1 << 20
WUTONG = Path(os.environ.get("WUTONG_BINARY", Path(__file__).resolve().parents[1] / "build/wutong"))


def run_wutong(*arguments: object) -> str:
    return subprocess.check_output([WUTONG, *map(str, arguments)], text=True)


def select_node(node: Path) -> list[object]:
    """`node` is a mount point or a configuration file."""
    return ["--config", node] if node.suffix == ".toml" else [node]


def get_metric(node: Path, name: str) -> int:
    return int(json.loads(run_wutong("stats", *select_node(node), "--json")).get(name, 0))


def wait_for_health(node: Path) -> None:
    while json.loads(run_wutong("status", *select_node(node), "--json"))["health"] != "ok":
        time.sleep(0.1)


@contextlib.contextmanager
def local_cluster(directory: Path, node_count: int, settings: list[str]) -> Iterator[list[Path]]:
    """Yields the mounts of a new cluster in `directory`, which must not exist."""
    directory.mkdir()
    try:
        # Writing a new disk file would count as resync time.
        run_wutong("local", "up", directory, "--nodes", node_count, "--set=disk_prewrite_size=0",
                   "--disk-size=16G",
                   *(f"--set={setting}" for setting in settings))
        yield [directory / "mnt" / str(index) for index in range(node_count)]
    finally:
        run_wutong("local", "down", directory)
        shutil.rmtree(directory)
