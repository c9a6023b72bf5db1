#!/usr/bin/python3
"""A write is durable within 5 s, also while other processes append much to other files.

Trigger: on workstation 3, a process appends a line of 300 bytes every 0.1 s. Eight others each
append 48 MiB in one write to their own files, over a link of 200 Mbit/s. The node is killed after
11 s.
Control: the large writes are without O_APPEND.
"""

import os
import subprocess
import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case

LINE_SIZE = 300
APPEND_LINES = """
times = []
descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
while True:
    os.write(descriptor, b'x' * line_size)
    times.append(time.monotonic())
    time.sleep(0.1)
"""


def run_command(command):
    subprocess.run(command.split(), check=True, timeout=10)


def check_durability(cluster):
    mount = cluster.mounts[3]
    (mount / "log").touch()
    logger = Program(path=mount / "log", line_size=LINE_SIZE)
    mode = "wb" if IS_CONTROL else "ab"
    writers = [Program(path=mount / f"archive{index}", mode=mode) for index in range(8)]
    for writer in writers:
        writer.run_source(f"file = open(path, mode, buffering=0); record = b'w' * {48 * MIB}")
    run_command("tc qdisc add dev lo root tbf rate 200mbit burst 256k latency 50ms")
    for writer in writers:
        writer.send_source("file.write(record)")
    logger.send_source(APPEND_LINES)
    time.sleep(11)
    kill_time = time.monotonic()
    cluster.kill_nodes(3)
    run_command("tc qdisc del dev lo root")
    logger.read_result()
    times = logger.run_source("times")
    lost_times = times[(cluster.mounts[0] / "log").stat().st_size // LINE_SIZE:]
    age = kill_time - min(lost_times, default=kill_time)
    return Verdict(
        age < 5,
        "no lost line older than 5 s",
        f"{len(lost_times)} of {len(times)} lines lost, the oldest {age:.1f} s old",
    )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run_command("ip link set lo up")
run_case(check_durability, 4, "256M", settings={"3:has_disk": False})
