#!/usr/bin/python3
"""Connections without a key stay open on etcd's client port, and take memory without a bound.

Trigger: 4,000 connections each send 60 KB of a TLS handshake message, and then nothing.
Control: the same connections to the node's own port.
"""

import contextlib
import resource
import select
import socket
import time
import tomllib
from pathlib import Path

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case

CONNECTION_COUNT = 4000
RECORD_SIZE = 15_000
RECORD_HEADER = b"\x16\x03\x01" + RECORD_SIZE.to_bytes(2)
PAYLOAD = b"".join(
    RECORD_HEADER + prefix.ljust(RECORD_SIZE, b"\0")
    for prefix in (b"\x01\x00\xff\x00", b"", b"", b"")
)


def get_tree_memory_mib(pid):
    pids = [pid]
    for parent in pids:
        for path in Path(f"/proc/{parent}/task").glob("*/children"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # An exited thread.
                pids += path.read_text().split()
    # A disk's helper process has no memory of its own, and reports the node's.
    pids = [pid for pid in pids if Path(f"/proc/{pid}/comm").read_text() != "wutong-disk\n"]
    return sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids) // 256


def check_connections(workspace):
    resource.setrlimit(
        resource.RLIMIT_NOFILE,
        (2 * CONNECTION_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]),
    )
    cluster = workspace.start_cluster(2)
    host, port = tomllib.loads(cluster.get_config_path(0).read_text())["address"].split(":")
    initial_mib = get_tree_memory_mib(cluster.get_pid(0))
    connections, poller = [], select.poll()
    for _ in range(CONNECTION_COUNT):
        with contextlib.suppress(OSError):
            connections.append(socket.create_connection((host, int(port) + (not IS_CONTROL)), 5))
            poller.register(connections[-1], select.POLLRDHUP)
            connections[-1].sendall(PAYLOAD)
    time.sleep(60)
    open_count = len(connections) - len(poller.poll(0))
    growth_mib = get_tree_memory_mib(cluster.get_pid(0)) - initial_mib
    return (
        open_count == 0,
        "no open connection after 60 s",
        f"{open_count} of {CONNECTION_COUNT}, and {growth_mib} MiB more memory",
    )


run_case(check_connections)
