#!/usr/bin/python3
"""After a peer's chmod or truncation has returned, modes and sizes are current.

Trigger: node 2 runs without CAP_DAC_READ_SEARCH. Three programs on it follow a file while a
peer changes its mode and size.
Control: node 2 runs unrestricted.
"""

import collections
import itertools
import os
import random
import subprocess
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, restart_node_with_prefix, run_case

SECONDS = 40
FOLLOW_FILE = """
with open(path, 'rb', buffering=0) as file:
    while True:
        os.pread(file.fileno(), 65536, 0)
        time.sleep(0.00005)
"""


def check_attributes(cluster):
    if not IS_CONTROL:
        try:
            restart_node_with_prefix(cluster, 2, "setpriv", "--bounding-set=-dac_read_search")
        except subprocess.CalledProcessError as error:
            assert b"CAP_DAC_READ_SEARCH" in error.stderr, error.stderr
            return Verdict(True, "no stale answer", "a node that refuses to start")
    peer_path, path = (cluster.mounts[index] / "asset" for index in (0, 2))
    peer_path.write_bytes(bytes(5000))
    user = Program(path=path)
    user.run_source("os.setgid(65534); os.setuid(65534)")
    for _ in range(3):
        Program(path=path).send_source(FOLLOW_FILE)
    stale_counts = collections.Counter()
    deadline = time.monotonic() + SECONDS
    for change_count in itertools.count(1):
        size, is_readable = random.randrange(1, 50_000), change_count % 2 == 0
        peer_path.write_bytes(bytes(size))
        peer_path.chmod(0o644 if is_readable else 0o600)
        if user.run_source("os.access(path, os.R_OK)") != is_readable:
            stale_counts["access denied" if is_readable else "access granted"] += 1
        os.truncate(peer_path, size // 2)
        with open(path, "rb", buffering=0) as file:
            if file.seek(0, os.SEEK_END) != size // 2:
                stale_counts["SEEK_END"] += 1
        if time.monotonic() > deadline or stale_counts.total() >= 10:
            break
    return Verdict(
        not stale_counts, "no stale answer", f"{dict(stale_counts)} in {change_count} changes"
    )


run_case(check_attributes)
