#!/usr/bin/python3
"""A signal that does not end its process fails no call on a healthy node.

Trigger: a program under gdb gets SIGINT (Ctrl-C, then `continue`) while its rename(2) waits for
a peer that is paused for 1.5 s. With --control, no signal is sent.
"""

import os
import signal
import subprocess
import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_program

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  dprintf(1, "\npid=%d\n", getpid());
  getchar();
  dprintf(1, "\nresult=%s\n",
          rename(arguments[1], arguments[2]) ? strerrorname_np(errno) : "success");
}
"""


def read_value(stream, name):
    return next(line.strip().split("=")[1] for line in stream if line.startswith(f"{name}="))


def check_rename(cluster):
    program = cluster.directory / "rename_file"
    run_program("gcc", "-xc", "-", "-o", program, input=SOURCE).check_returncode()
    (cluster.mounts[1] / "frame.part").write_text("frame")
    debugger = subprocess.Popen(
        [
            "gdb",
            "-nx",
            "-batch",
            "-iex",
            "set debuginfod enabled off",
            "-ex",
            "run",
            "-ex",
            "continue",
            "--args",
            program,
            cluster.mounts[0] / "frame.part",
            cluster.mounts[0] / "frame.exr",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    pid = int(read_value(debugger.stdout, "pid"))
    cluster.signal_node(1, signal.SIGSTOP)
    print(file=debugger.stdin, flush=True)
    time.sleep(0.5)
    if not IS_CONTROL:
        os.kill(pid, signal.SIGINT)
    time.sleep(1)
    cluster.signal_node(1, signal.SIGCONT)
    actual = read_value(debugger.stdout, "result")
    debugger.communicate(timeout=30)
    return actual != "success", f"expected success from rename, got {actual}"


run_case(check_rename)
