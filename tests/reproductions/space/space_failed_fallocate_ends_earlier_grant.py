#!/usr/bin/python3
"""A successful `fallocate` reserves its size while the file is open (docs/space.md#reservations).

A program preallocates and maps a file. Another node restarts in an orderly way. On the healthy
cluster, a peer then fills the unreserved space, and the program stores into its mapping.
Trigger: during the restart, the program tries to double the file with posix_fallocate from
offset 0, and gets ENOSPC. With --control, that call fails after the restart.
"""

import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case
from space_support import FILE_NAME, FILE_SIZE, WRITER_INDEX, fill_cluster


def request_excessive_size(writer):
    error = writer.try_source(f"os.posix_fallocate(descriptor, 0, {2 * FILE_SIZE})").error
    assert "Errno 28" in str(error), f"expected ENOSPC, got {error}"


def store_after_failed_fallocate(cluster):
    writer = Program(path=cluster.mounts[WRITER_INDEX] / FILE_NAME, data=b"x" * MIB)
    writer.run_source("descriptor = os.open(path, os.O_RDWR | os.O_CREAT)")
    writer.run_source(f"os.posix_fallocate(descriptor, 0, {FILE_SIZE})")
    writer.run_source(f"mapping = mmap.mmap(descriptor, {FILE_SIZE})")
    cluster.stop_node(2)
    time.sleep(2)
    if not IS_CONTROL:
        request_excessive_size(writer)
    cluster.start_node(2)
    cluster.wait_for_recovery(60)
    if IS_CONTROL:
        request_excessive_size(writer)
    fill_cluster(cluster.mounts[0])
    writer.try_source(f"for _ in range({FILE_SIZE // MIB}): mapping.write(data)")
    sync_error = writer.try_source("mapping.flush()").error
    stored_bytes = (cluster.mounts[0] / FILE_NAME).read_bytes().count(b"x")
    return Verdict(
        stored_bytes == FILE_SIZE and not sync_error,
        f"the {FILE_SIZE // MIB} preallocated MiB to be stored",
        f"{stored_bytes // MIB} MiB, {sync_error=}",
    )


run_case(store_after_failed_fallocate, 3, "256M")
