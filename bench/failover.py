#!/usr/bin/python3
"""Fails one node at a time while the others publish, and prints their longest publish."""

import argparse
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from support import (WUTONG, Report, format_mounts, get_pid, print_report, run_wutong,
                     start_local_cluster, wait_for_health)

ROLES = ("active controller", "standby controller", "storage node")


def select_victim(mount: Path, role: str, round_index: int) -> int:
    status = json.loads(run_wutong("status", mount, "--json"))
    candidates = [int(node["name"].removeprefix("node")) for node in status["nodes"]
                  if role == ROLES[0 if node["address"] == status["active_controller"]
                                   else 1 if node["is_controller"] else 2]]
    return candidates[round_index % len(candidates)]


def measure_fault(directory: Path, mounts: list[Path], victim: int, is_pause: bool) -> Report:
    other_mounts = mounts[:victim] + mounts[victim + 1:]
    arguments = ("bench", "publish", "--mounts", format_mounts(other_mounts),
                 "--rename", "--threads", 1, "--size", "1024-65536", "--rate", 320,
                 "--directories", 4, "--seconds", 6 if is_pause else 4)
    victim_arguments = (*arguments[:3], mounts[victim], *arguments[4:])
    with (subprocess.Popen([WUTONG, *map(str, arguments)], stdout=subprocess.PIPE) as load,
          subprocess.Popen([WUTONG, *map(str, victim_arguments)], stdout=subprocess.DEVNULL,
                           stderr=subprocess.DEVNULL)):
        time.sleep(2)
        os.kill(get_pid(directory, victim), signal.SIGSTOP if is_pause else signal.SIGKILL)
        report = json.loads(load.communicate()[0])
        if is_pause:
            os.kill(get_pid(directory, victim), signal.SIGCONT)
        else:
            run_wutong("local", "start", directory, victim)
    wait_for_health(mounts[victim])
    return {name: report[name]
            for name in ("error_count", "wrong_answer_count", "p50_ms", "max_ms")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist; is removed afterwards")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--pause", action="store_true", help="send SIGSTOP in place of SIGKILL")
    options = parser.parse_args()
    with start_local_cluster(options.directory, options.nodes, [], "1G") as mounts:
        for round_index in range(options.rounds):
            for role in ROLES:
                victim = select_victim(mounts[0], role, round_index)
                print_report(role=role, node=victim,
                             **measure_fault(options.directory, mounts, victim, options.pause))


if __name__ == "__main__":
    main()
