#!/usr/bin/python3
"""Without a fault, ftruncate and rename on several nodes do not wait for each other's timeouts.

Trigger: on each node, one process truncates two files through O_RDWR descriptors, and another one
exchanges their names.
Control: the descriptors are O_WRONLY.
"""

import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

REPEAT_CALL = """
import random
libc = ctypes.CDLL(None)
durations = []
while sum(durations) < 6:
    start_time = time.monotonic()
    if truncates:
        os.ftruncate(random.choice(descriptors), len(durations))
    else:
        assert libc.renameat2(-100, bytes(paths[0]), -100, bytes(paths[1]), 2) == 0
    durations.append(time.monotonic() - start_time)
"""


def check_durations(cluster):
    flags = os.O_CREAT | (os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    programs = [
        Program(paths=[mount / "a", mount / "b"], truncates=truncates)
        for mount in cluster.mounts
        for truncates in (True, False)
    ]
    for program in programs:
        program.run_source(f"descriptors = [os.open(path, {flags}) for path in paths]")
    for program in programs:
        program.send_source(REPEAT_CALL)
    durations = []
    for program in programs:
        assert not program.read_result().error
        durations += program.run_source("durations")
    return Verdict(
        max(durations) < 1,
        "calls of under 1 s",
        f"up to {max(durations):.2f} s in {len(durations)} calls",
    )


run_case(check_durations, 3, "256M")
