#!/usr/bin/python3
"""`write` and `fallocate` reserve space, so no accepted write is dropped (docs/space.md).

Trigger: a program preallocates a file. An operator then drains one of three nodes, which is
accepted although the other two cannot hold the file. No node or disk fails. With --replica-count,
the operator runs `wutong set-replica-count 3` instead. With --control, the operator does nothing.
A refusal of the command, or ENOSPC from `write` without a loss of earlier writes, is correct.
"""

import sys
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, run_case, run_wutong
from space_support import preallocate_file, write_preallocated_file


def write_after_drain(cluster):
    writer = preallocate_file(cluster)
    if not IS_CONTROL:
        is_drain = "--replica-count" not in sys.argv[1:]
        command = ("node", "drain", "node2") if is_drain else ("set-replica-count", 3)
        result = run_wutong(*command, "--config", cluster.get_config_path(0), check=False)
        print(f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}")
    time.sleep(15)
    return write_preallocated_file(cluster, writer)


run_case(write_after_drain, 3, "256M")
