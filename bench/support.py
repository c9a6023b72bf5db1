"""What the benchmark scripts share. WUTONG_BINARY overrides build/wutong."""

import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

MIB = 1 << 20
PROJECT_DIRECTORY = Path(__file__).resolve().parents[1]
WUTONG = Path(os.environ.get("WUTONG_BINARY", PROJECT_DIRECTORY / "build/wutong"))

Report = dict[str, Any]


def print_report(**values: object) -> None:
    print(json.dumps({key: round(value, 3) if isinstance(value, float) else value
                      for key, value in values.items()}), flush=True)


def run_command(*arguments: object, timeout: float | None = None) -> str:
    """Returns the standard output of a command that must succeed."""
    return subprocess.check_output(list(map(str, arguments)), text=True, timeout=timeout)


def run_wutong(*arguments: object) -> str:
    return run_command(WUTONG, *arguments)


def select_node(node: Path) -> list[object]:
    """`node` is a mount point or a configuration file."""
    return ["--config", node] if node.suffix == ".toml" else [node]


def get_metric(node: Path, name: str) -> int:
    return int(json.loads(run_wutong("stats", *select_node(node), "--json")).get(name, 0))


def wait_for_health(node: Path) -> None:
    while json.loads(run_wutong("status", *select_node(node), "--json"))["health"] != "ok":
        time.sleep(0.1)


def list_mounts(cluster: Path, node_count: int) -> list[Path]:
    return [cluster / "mnt" / str(index) for index in range(node_count)]


def get_config_path(cluster: Path, index: int) -> Path:
    return cluster / f"node/{index}/wutong.toml"


def format_mounts(mounts: list[Path]) -> str:
    """Returns the mount list of `wutong bench`."""
    return ",".join(map(str, mounts))


def get_pid(cluster: Path, index: int) -> int:
    return int((cluster / f"node/{index}/pid").read_text())


def get_resident_mib(cluster: Path, index: int, is_peak: bool = False) -> float:
    status = Path(f"/proc/{get_pid(cluster, index)}/status").read_text()
    return int(status.split("VmHWM:" if is_peak else "VmRSS:")[1].split()[0]) / 1024


@contextlib.contextmanager
def start_local_cluster(directory: Path, node_count: int, settings: list[str],
                        disk_size: str = "16G") -> Iterator[list[Path]]:
    """Yields the mounts of a new cluster in `directory`, which must not exist."""
    directory.mkdir()
    try:
        # Writing a new disk file would count as resync time.
        run_wutong("local", "up", directory, "--nodes", node_count, "--set=disk_prewrite_size=0",
                   f"--disk-size={disk_size}", *(f"--set={setting}" for setting in settings))
        yield list_mounts(directory, node_count)
    finally:
        run_wutong("local", "down", directory)
        shutil.rmtree(directory)
