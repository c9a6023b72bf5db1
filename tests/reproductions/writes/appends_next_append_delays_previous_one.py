#!/usr/bin/python3
"""An append is durable within 5 s, also if its thread's next append takes longer.

Trigger: on workstation 3, one process appends 4 KiB, and then 200 MiB in one write, over a link of
200 Mbit/s. The node is killed 9 s after the first write has returned.
Control: the process sleeps for 1.5 s between the writes.
"""

import os
import subprocess
import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case

HEADER_SIZE = 4096


def run_command(command):
    subprocess.run(command.split(), check=True, timeout=10)


def check_durability(cluster):
    (cluster.mounts[3] / "log").touch()
    writer = Program(path=cluster.mounts[3] / "log")
    writer.run_source(f"file = open(path, 'ab', buffering=0); record = b'w' * {200 * MIB}")
    run_command("tc qdisc add dev lo root tbf rate 200mbit burst 256k latency 50ms")
    assert writer.run_source(f"file.write(b'x' * {HEADER_SIZE})") == HEADER_SIZE
    writer.send_source(f"time.sleep({1.5 if IS_CONTROL else 0}); file.write(record)")
    time.sleep(9)
    cluster.kill_nodes(3)
    run_command("tc qdisc del dev lo root")
    size = (cluster.mounts[0] / "log").stat().st_size
    return Verdict(size >= HEADER_SIZE, f"{HEADER_SIZE} bytes from 9 s earlier", f"{size} bytes")


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run_command("ip link set lo up")
run_case(check_durability, 4, "256M", settings={"3:has_disk": False})
