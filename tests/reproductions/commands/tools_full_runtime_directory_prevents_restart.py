#!/usr/bin/python3
"""A node does not restart while the file system of its runtime directory (/run) is full.

Trigger: another program fills that tmpfs while the node runs. Control: it is not filled.
"""

import subprocess
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    PromiseBroken,
    create_cluster,
    run_scenario,
    poll_until,
)


def check_restart(root_directory: Path) -> str:
    machine = create_cluster(root_directory, 4)[3]
    runtime_directory, log_path = machine.directory / "run", root_directory / "log"

    def run_node() -> subprocess.Popen[bytes]:
        with open(log_path, "w") as log:
            process = subprocess.Popen(
                [WUTONG, "node", "run", "--config", machine.config_path], stderr=log
            )
        assert poll_until(
            lambda: process.poll() is not None or machine.get_status()["health"] == "ok", 40
        )
        return process

    machine.stop_node()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=4M", "tmpfs", runtime_directory],
        check=True,
        timeout=20,
    )
    process = run_node()
    if not IS_CONTROL:
        subprocess.run(
            ["cp", "/dev/urandom", runtime_directory / "other"], capture_output=True, timeout=20
        )
    process.terminate()
    process.wait(40)
    if (exit_code := run_node().poll()) is not None:
        raise PromiseBroken(
            f"expected a running node, got {exit_code=}: {log_path.read_text().splitlines()[-1]}"
        )
    return "expected a running node, got health ok"


run_scenario(check_restart, timeout=120)
