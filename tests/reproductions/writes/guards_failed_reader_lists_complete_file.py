#!/usr/bin/python3
"""`wutong interrupted` lists a complete frame, because a process that has only read it has failed.

A program writes a frame through an O_RDWR descriptor. Its child inspects the frame through a
read-only mapping of that descriptor. The program then closes it.
Trigger (no fault): the child exits with 1.
Control: it exits with 0.
"""

import subprocess
import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, run_wutong

INSPECT = "import mmap, sys; sys.exit(mmap.mmap(0, 0, prot=mmap.PROT_READ).find({!r}) < 0)"


def check_list(cluster):
    with open(cluster.mounts[0] / "frame", "w+b", 0) as file:
        file.write(b"pixels\n" * 100000)
        source = INSPECT.format(b"pixels" if IS_CONTROL else b"NaN")
        subprocess.run([sys.executable, "-c", source], stdin=file, timeout=30)
    time.sleep(5)
    is_listed = "/frame" in run_wutong("interrupted", cluster.mounts[1], check=False).stdout
    return Verdict(not is_listed, "a list without /frame", "one with it" if is_listed else "that")


run_case(check_list)
