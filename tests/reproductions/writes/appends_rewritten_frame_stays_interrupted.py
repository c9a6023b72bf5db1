#!/usr/bin/python3
"""`wutong interrupted` omits a file that has since been truncated to size 0 and rewritten.

Trigger: workstation 3 is killed after many small writes to a frame, and a peer rewrites the frame
at once. This is repeated with 6 frames.
Control: the peer rewrites the frame 2 s later.
"""

import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case
from local_cluster import run_wutong

NAMES = [f"frame{index}" for index in range(6)]


def check_list(cluster):
    for index, name in enumerate(NAMES):
        (cluster.mounts[0] / name).write_bytes(b"old")
        writer = Program(path=cluster.mounts[3] / name)
        writer.run_source("file = open(path, 'wb', buffering=0)")
        writer.run_source("for _ in range(5000): file.write(b'x')")
        writer.run_source("os.fsync(file)")
        cluster.kill_nodes(3)
        writer.kill_process()
        time.sleep(2 if IS_CONTROL else 0)
        (cluster.mounts[index % 3] / name).write_bytes(b"complete")
        cluster.start_node(3)
        cluster.stop_node(3)  # An orderly stop prevents probation.
        cluster.start_node(3)
    time.sleep(3)
    output = run_wutong("interrupted", cluster.mounts[0], check=False).stdout
    listed_names = [name for name in NAMES if name in output]
    return Verdict(not listed_names, "no complete frame in the list", str(listed_names))


run_case(check_list, 4, "256M", settings={"3:has_disk": False})
