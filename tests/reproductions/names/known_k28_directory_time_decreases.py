#!/usr/bin/python3
"""The times of a directory that several nodes change never decrease.

Trigger: two nodes create files in one directory, and stop. Node 3 reads its st_mtime and
crashes.
Control: no crash.
"""

import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case


def check_times(cluster):
    (cluster.mounts[0] / "shot").mkdir()
    for number in range(300):
        (cluster.mounts[number % 2] / f"shot/{number}").touch()
    time.sleep(0.03)
    first_time = (cluster.mounts[3] / "shot").stat().st_mtime_ns
    time.sleep(0.02)
    second_time = (cluster.mounts[3] / "shot").stat().st_mtime_ns
    if not IS_CONTROL:
        cluster.kill_nodes(3)
    print(f"without a change, st_mtime advanced by {(second_time - first_time) / 1e6:.1f} ms")
    time.sleep(8)
    last_time = (cluster.mounts[2] / "shot").stat().st_mtime_ns
    return Verdict(
        last_time >= second_time,
        "st_mtime not to decrease",
        f"a change of {(last_time - second_time) / 1e6:.1f} ms",
    )


run_case(check_times, 4, settings={"3:has_disk": False})
