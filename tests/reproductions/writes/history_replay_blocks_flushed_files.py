#!/usr/bin/python3
"""Files that fsync has just moved to live replicas hang after one crash, although their groups and
the crashed node's log are all available.

Trigger: node 3 has written files and keeps them open. Another node is destroyed. Node 3 calls
fsync, which rewrites the data of that node's groups, and then crashes. The inodes and the
directory have no replica on the destroyed node. With --control, the crash comes 5 s later.
"""

import search_path  # noqa: F401

from history_degraded_flush import flush_and_crash
from history_support import run_case

run_case(
    lambda cluster, is_control: flush_and_crash(
        cluster, uses_fsync=True, crash_delay=5 if is_control else 0
    ),
    node_count=6,
)
