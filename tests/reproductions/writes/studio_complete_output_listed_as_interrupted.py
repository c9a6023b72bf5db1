#!/usr/bin/python3
"""`wutong interrupted` omits a file whose only writer closed it and exited with 0.

Trigger (no fault): a shell script with redirected output runs its writer, and then `cmp -s`,
which writes nothing and exits with 1. The script exits with 0. With --control, cmp exits with 0.
"""

import os
import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_command

FILE_COUNT = 100
JOB_SCRIPT = '{ cat /etc/passwd; cmp -s /etc/passwd "$1" || true; } >"$0"'


def check_complete_outputs(cluster):
    os.sched_setaffinity(
        0, [max(os.sched_getaffinity(0))]
    )  # The kernel reuses descriptor tables per CPU.
    for index in range(FILE_COUNT):
        output_path = cluster.mounts[0] / f"frame{index}"
        run_command(
            "bash", "-c", JOB_SCRIPT, output_path, "/etc/passwd" if IS_CONTROL else "/etc/group"
        )
    time.sleep(2)
    listed_count = run_command("build/wutong", "interrupted", cluster.mounts[1]).count("/frame")
    return (
        listed_count > 0,
        f"expected 0 of {FILE_COUNT} complete files in the list, got {listed_count}",
    )


run_case(check_complete_outputs)
