#!/usr/bin/python3
"""A store through a mapping is durable once msync and close have returned.

Trigger: node 2 runs in its own PID namespace, as in a container, and so cannot see its callers.
A program gets no CPU for 0.6 s after the reply to its futimens. Meanwhile a peer appends and
closes, and a second program maps the file and stores to the appended bytes. That store is lost.
Control: node 2 runs in the namespace of its callers.
"""

import os
import subprocess
import time

import search_path  # noqa: F401
from known_support import (
    IS_CONTROL,
    Program,
    Verdict,
    list_descendants,
    local_cluster,
    run_case,
    wait_until,
)

from starved_caller import StarvedCaller


def check_store(cluster):
    if not IS_CONTROL:
        cluster.stop_node(2)
        launcher = subprocess.Popen(
            [
                "unshare",
                "--pid",
                "--fork",
                "--kill-child",
                local_cluster.WUTONG,
                "node",
                "run",
                "--config",
                cluster.get_config_path(2),
            ],
            stderr=subprocess.DEVNULL,
        )
        wait_until(lambda: launcher.poll() or os.access(cluster.mounts[2], os.R_OK))
        if launcher.returncode:
            return Verdict(True, "no stale size", "a node that refuses to start")
        # The node's pid file has its id in the new namespace, which must not be signalled here.
        pids = [cluster.get_pid(0), cluster.get_pid(1), list_descendants(launcher.pid)[0]]
        cluster.get_pid = pids.__getitem__
    results = []
    for number in range(3):
        peer_path, path = (cluster.mounts[index] / f"frame{number}" for index in (0, 2))
        peer_path.write_bytes(b"old")
        writer = Program(path=path)
        with StarvedCaller(f"descriptor = os.open({str(path)!r}, os.O_RDONLY)") as caller:
            caller.start_call("os.utime(descriptor, (1, 1))", cluster, [2], 0.6)
            time.sleep(0.1)
            with open(peer_path, "ab") as file:
                file.write(b"+new")
            writer.run_source(
                "file = open(path, 'r+b'); mapping = mmap.mmap(file.fileno(), 0); "
                "mapping[4:] = b'map'"
            )
        if not writer.try_source("mapping.flush(); mapping.close(); file.close()").error:
            results.append(peer_path.read_bytes())
    return Verdict(set(results) <= {b"old+map"}, "b'old+map' after msync and close", results)


run_case(check_store)
