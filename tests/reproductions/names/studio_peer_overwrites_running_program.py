#!/usr/bin/python3
"""A running program keeps its code. Linux refuses to open its file for writing, with ETXTBSY.

Trigger (no fault): node 1 runs `cp NEW PROGRAM` while node 0 executes PROGRAM. The list of
differences from ext4 does not have this case. With --control, node 0 runs cp.
"""

import shutil
import subprocess
import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_program


def check_running_program(cluster):
    program = shutil.copy("/bin/cat", cluster.mounts[0] / "renderer")
    process = subprocess.Popen(
        [program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=cluster.directory
    )
    time.sleep(1)
    copy = run_program("cp", "/bin/ls", cluster.mounts[0 if IS_CONTROL else 1] / "renderer")
    print("cp exited with", copy.returncode, copy.stderr.strip())
    time.sleep(1)
    actual = process.communicate(b"frame", timeout=30)[0], process.returncode
    return actual != (
        b"frame",
        0,
    ), f"expected the program's output and exit code (b'frame', 0), got {actual}"


run_case(check_running_program)
