#!/usr/bin/python3
"""Appends do not overlap, and closed data is not lost.

Trigger: node 0 has a file open. Node 1 appends and closes. Node 0 calls pwritev2 with
RWF_APPEND.
Control: node 0 uses O_APPEND instead.
"""

import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case


def check_append(cluster):
    (cluster.mounts[0] / "log").write_bytes(b"first;")
    writer = Program(path=cluster.mounts[0] / "log", flags=os.O_APPEND if IS_CONTROL else 0)
    writer.run_source("descriptor = os.open(path, os.O_WRONLY | flags)")
    with open(cluster.mounts[1] / "log", "ab") as file:
        file.write(b"peer;")
    result = writer.try_source(
        "os.pwritev(descriptor, [b'local;'], 0, 0 if flags else os.RWF_APPEND)"
    )
    writer.try_source("os.close(descriptor)")
    expected_contents = b"first;peer;" + (b"" if result.error else b"local;")
    contents = (cluster.mounts[2] / "log").read_bytes()
    return Verdict(contents == expected_contents, expected_contents, contents)


run_case(check_append)
