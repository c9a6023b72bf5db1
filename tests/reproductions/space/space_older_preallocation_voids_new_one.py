#!/usr/bin/python3
"""A write into a preallocated range needs no further space (docs/space.md#reservations).

Trigger: one program keeps a file with 1 MiB preallocated open. A storage node is then stopped.
Afterwards, another program preallocates 100 MiB, and a peer fills the remaining space. No capacity
is lost after that grant. With --control, the first program preallocates nothing.
"""

import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case
from space_support import WRITER_INDEX, fill_cluster

FILE_SIZE = 100 * MIB


def open_preallocated_file(path, size):
    program = Program(path=path, data=b"x" * MIB)
    program.run_source("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)")
    program.run_source(f"os.posix_fallocate(descriptor, 0, {size})")
    return program


def write_beside_older_preallocation(cluster):
    mount = cluster.mounts[WRITER_INDEX]
    older_programs = [] if IS_CONTROL else [open_preallocated_file(mount / "log", MIB)]
    cluster.stop_node(3)
    time.sleep(10)
    writer = open_preallocated_file(mount / "volume", FILE_SIZE)
    fill_cluster(cluster.mounts[0])
    written_bytes, write_error = 0, None
    while written_bytes < FILE_SIZE and not write_error:
        result = writer.try_source("os.write(descriptor, data)")
        written_bytes, write_error = written_bytes + (result.value or 0), result.error
    close_error = writer.try_source("os.close(descriptor)").error
    for program in older_programs:
        program.run_source("os.close(descriptor)")
    return Verdict(
        not write_error and not close_error,
        f"the {FILE_SIZE // MIB} preallocated MiB to be written",
        f"{written_bytes // MIB} MiB, {write_error=}, {close_error=}",
    )


run_case(write_beside_older_preallocation, 4, "256M")
