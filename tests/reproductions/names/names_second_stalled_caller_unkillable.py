#!/usr/bin/python3
"""A stalled caller that is killed is released within 0.2 s.

Trigger: while node 0 cannot reach the majority, two processes on it create names in one
directory. The second one is killed. With --control, they use different directories.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

EXIT_TIMEOUT = 10


def start_caller(directory, statement):
    directory.mkdir(exist_ok=True)
    source = f"import os; os.stat('.'); print(flush=True); input(); {statement}"
    caller = subprocess.Popen(
        [sys.executable, "-I", "-c", source],
        cwd=directory,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    caller.stdout.readline()
    return caller


def check_kill(cluster):
    mount = cluster.mounts[0]
    callers = [
        start_caller(mount / "shot", "os.mkdir('layer')"),
        start_caller(mount / ("other" if IS_CONTROL else "shot"), "open('frame.exr', 'w').close()"),
    ]
    try:
        for index in (1, 2):
            cluster.signal_node(index, signal.SIGSTOP)
        for caller in callers:
            caller.stdin.write(b"\n")
            time.sleep(0.05)
        time.sleep(1)
        assert callers[1].poll() is None, "the call is not stalled"
        callers[1].kill()
        callers[1].wait(EXIT_TIMEOUT)
        return False, "expected the killed caller to exit, got its exit"
    except subprocess.TimeoutExpired:
        function = Path(f"/proc/{callers[1].pid}/wchan").read_text()
        return (
            True,
            f"expected the killed caller to exit, got a wait in {function} for {EXIT_TIMEOUT} s",
        )
    finally:
        for index in (1, 2):
            cluster.signal_node(index, signal.SIGCONT)


run_case(check_kill)
