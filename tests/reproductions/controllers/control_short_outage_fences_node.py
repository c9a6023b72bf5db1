#!/usr/bin/python3
"""A silence under 2 s evicts no node. docs/failover.md: such a node "loses nothing".

Trigger: all packets of one idle node are dropped for 1.95 s, up to 22 times with 5 s between
them, while a process on it holds a file lock. --control drops them for 1 s.
"""

import random
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check
from remote_interpreter import RemoteInterpreter

OUTAGE_SECONDS = 1 if IS_CONTROL_RUN else 1.95
NODE = 3


def check_outages(cluster):
    (cluster.mounts[NODE] / "frame").touch()
    writer = RemoteInterpreter(cluster.mounts[NODE] / "frame")
    cluster.processes.append(writer.process)
    assert writer.evaluate_expression("fcntl.flock(file, fcntl.LOCK_EX)") == "None"
    for outage_count in range(1, 23):
        time.sleep(random.random() / 2)
        assert writer.evaluate_expression("file.write(b'frame')") == "5"
        duration = cluster.drop_all_packets(NODE, OUTAGE_SECONDS)
        time.sleep(5)
        if any(f'of node "node{NODE}" in epoch' in cluster.read_log(index) for index in range(3)):
            assert duration < 2, f"the outage took {duration:.2f} s"
            return False, (
                f"expected no fence after a silence of at most {duration:.2f} s, got one at outage "
                f"{outage_count}; close gave {writer.evaluate_expression('file.close()')}"
            )
    return True, "expected no fence in 22 outages, got none"


run_check(check_outages, 4)
