#!/usr/bin/python3
"""rename of an open file returns while its data is on one machine, unlike fsync and close.

Trigger: node 3 has written files and keeps them open. Another node is destroyed. Node 3 renames
the files, and then crashes. The files must survive that one crash after their flush. Their
inodes and directory have no replica on the destroyed node. With --control, fsync precedes each
rename.
"""

import search_path  # noqa: F401

from history_degraded_flush import flush_and_crash
from history_support import run_case

# After 5 s the log has a checkpoint, so its replay needs no unavailable group.
run_case(
    lambda cluster, is_control: flush_and_crash(cluster, uses_fsync=is_control, crash_delay=5),
    node_count=6,
)
