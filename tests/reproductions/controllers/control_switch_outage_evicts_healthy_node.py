#!/usr/bin/python3
"""Without an etcd quorum, every node suspends, none is fenced, and each resumes at its next
renewal.

Trigger: the switch drops all packets for 9 to 11 s, up to 10 times, while every node rewrites a
few shared files and holds a file lock on one of its own. --control leaves the switch up.
"""

import itertools
import random
import re
import sys
import time

import search_path  # noqa: F401

from control_machines import IS_CONTROL_RUN, run_check
from remote_interpreter import RemoteInterpreter

NODE_COUNT = 9
OUTAGE_COUNT = 10
REWRITER_SOURCE = """
import contextlib, random, sys, threading, time
def rewrite_file(path):
    while True:
        with contextlib.suppress(OSError), open(path, "r+b") as file:
            file.write(b"frame")
        time.sleep(random.uniform(0.5, 3))
for path in sys.argv[1:]:
    threading.Thread(target=rewrite_file, args=(path,)).start()
"""


def check_outages(cluster):
    holders = []
    for index, mount in enumerate(cluster.mounts):
        (mount / f"own{index}").touch()
        holders.append(RemoteInterpreter(mount / f"own{index}"))
        cluster.processes.append(holders[-1].process)
        assert holders[-1].evaluate_expression("fcntl.flock(file, fcntl.LOCK_EX)") == "None"
    pairs = list(itertools.permutations(range(NODE_COUNT), 2))
    for creator, peer in pairs:
        (cluster.mounts[creator] / f"shared{creator}.{peer}").touch()
    for index, mount in enumerate(cluster.mounts):
        paths = [
            mount / f"shared{creator}.{peer}" for creator, peer in pairs if index in (creator, peer)
        ]
        cluster.start_process([sys.executable, "-c", REWRITER_SOURCE, *paths])
    time.sleep(4)
    for outage_index in range(OUTAGE_COUNT):
        cluster.set_switch_state("up" if IS_CONTROL_RUN else "down")
        time.sleep(duration := random.uniform(9, 11))
        cluster.set_switch_state("up")
        time.sleep(7)
        logs = "".join(map(cluster.read_log, range(NODE_COUNT)))
        if fenced_nodes := sorted(
            set(map(int, re.findall(r'fencing incarnation \d+ of node "node(\d)', logs)))
        ):
            print(
                *sorted(re.findall(r".*(?:lock probes|evicting|fencing|is active).*", logs)),
                sep="\n",
            )
            results = [
                holders[index].evaluate_expression("file.write(b'frame')") for index in fenced_nodes
            ]
            return False, (
                f"expected no fence after outage {outage_index + 1} of {duration:.1f} s, "
                f"got fences of the nodes {fenced_nodes}, whose locked files gave {results}"
            )
    return True, f"expected no fence in {OUTAGE_COUNT} rounds, got none"


run_check(check_outages, NODE_COUNT, timeout=215)
