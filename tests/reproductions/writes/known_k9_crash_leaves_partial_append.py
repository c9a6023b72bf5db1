#!/usr/bin/python3
"""Appends are committed whole, at any size.

Trigger: node 2 is killed during one write of 128 MiB with O_APPEND to a new, unfragmented file.
Control: it is killed after the write and an fsync have returned.
"""

from pathlib import Path

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, wait_until

RECORD_SIZE = 128 * MIB


def check_append(cluster):
    (cluster.mounts[0] / "log").touch()
    writer = Program(path=cluster.mounts[2] / "log")
    writer.run_source(f"file = open(path, 'ab', buffering=0); record = b'w' * {RECORD_SIZE}")
    io_path = Path(f"/proc/{cluster.get_pid(2)}/io")

    def get_read_byte_count():
        return int(io_path.read_text().split()[1])

    initial_byte_count = get_read_byte_count()
    writer.send_source("file.write(record)")
    wait_until(lambda: get_read_byte_count() > initial_byte_count + 64 * MIB, 30, interval=0.0002)
    if IS_CONTROL:
        assert writer.read_result().value == RECORD_SIZE
        writer.run_source("os.fsync(file)")
    cluster.kill_nodes(2)
    size = (cluster.mounts[0] / "log").stat().st_size
    written_size = RECORD_SIZE if IS_CONTROL else writer.read_result().value
    return Verdict(
        size in (0, written_size, RECORD_SIZE),
        "a size of 0 or that of the whole write",
        f"{size} after the write returned {written_size}",
    )


run_case(check_append)
