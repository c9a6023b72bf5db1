#!/usr/bin/python3
"""A crash leaves none of an incomplete append, whatever other processes of its node do.

Trigger: during one O_APPEND write of 128 MiB, another process of the node closes its own writable
descriptor of the file, or with --syncfs calls syncfs. The node is killed before the write ends.
Control: the other process does nothing.
"""

import sys
from pathlib import Path

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, wait_until

RECORD_SIZE = 128 * MIB


def check_append(cluster):
    (cluster.mounts[0] / "log").touch()
    writer, other = (Program(path=cluster.mounts[2] / "log") for _ in range(2))
    other.run_source("descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)")
    writer.run_source(f"file = open(path, 'ab', buffering=0); record = b'w' * {RECORD_SIZE}")
    io_path = Path(f"/proc/{cluster.get_pid(2)}/io")

    def get_read_byte_count():
        return int(io_path.read_text().split()[1])

    initial_byte_count = get_read_byte_count()
    writer.send_source("file.write(record)")
    wait_until(lambda: get_read_byte_count() > initial_byte_count + 16 * MIB, 30, interval=0.0002)
    if not IS_CONTROL:
        function = "ctypes.CDLL(None).syncfs" if "--syncfs" in sys.argv else "os.close"
        other.send_source(f"{function}(descriptor)")
    wait_until(lambda: get_read_byte_count() > initial_byte_count + 96 * MIB, 30, interval=0.0002)
    cluster.kill_nodes(2)
    size = (cluster.mounts[0] / "log").stat().st_size
    written_size = writer.read_result().value
    return Verdict(
        size in (0, written_size, RECORD_SIZE),
        "a size of 0 or that of the whole write",
        f"{size} after the write returned {written_size}",
    )


run_case(check_append)
