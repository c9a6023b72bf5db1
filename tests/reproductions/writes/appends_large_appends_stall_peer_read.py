#!/usr/bin/python3
"""A peer's read of a log does not wait for large appends to other files.

Trigger: on workstation 3, a process appends a line of 300 bytes every 0.1 s. Eight others each
append 48 MiB in one write to their own files, over a link of 200 Mbit/s. A peer reads the log.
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
descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
while True:
    os.write(descriptor, b'x' * line_size)
    time.sleep(0.1)
"""


def run_command(command):
    subprocess.run(command.split(), check=True, timeout=10)


def check_read(cluster):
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
    time.sleep(4)
    start_time = time.monotonic()
    (cluster.mounts[0] / "log").read_bytes()
    duration = time.monotonic() - start_time
    return Verdict(duration < 6, "a read of under 6 s", f"{duration:.1f} s")


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run_command("ip link set lo up")
run_case(check_read, 4, "256M", settings={"3:has_disk": False})
