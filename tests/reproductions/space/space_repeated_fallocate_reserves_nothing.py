#!/usr/bin/python3
"""A successful `fallocate` reserves its size (docs/space.md#reservations).

Trigger: a program preallocates a file. Its node is paused for a few seconds, in which a peer uses
a part of that space. On the healthy cluster, the program calls `fallocate` for the range again.
With --control, it reopens the file before that call. ENOSPC from `fallocate` is correct.
"""

import contextlib
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case, wait_for_fence
from space_support import FILE_NAME, FILE_SIZE, WRITER_INDEX, preallocate_file


def store_after_second_fallocate(cluster):
    writer = preallocate_file(cluster)
    cluster.pause_node(WRITER_INDEX)
    wait_for_fence(cluster, WRITER_INDEX)
    with contextlib.suppress(OSError):
        for index in range(140):
            (cluster.mounts[0] / f"frame{index}").write_bytes(bytes(MIB))
    cluster.resume_node(WRITER_INDEX)
    time.sleep(12)
    cluster.wait_for_recovery(60)
    if IS_CONTROL:
        writer.run_source("os.close(descriptor); time.sleep(1)")
    writer.run_source("descriptor = os.open(path, os.O_RDWR)")
    expected = f"ENOSPC from fallocate, or {FILE_SIZE // MIB} MiB stored"
    if error := writer.try_source(f"os.posix_fallocate(descriptor, 0, {FILE_SIZE})").error:
        return Verdict("Errno 28" in error, expected, f"{error} from fallocate")
    write_error = writer.try_source("os.write(descriptor, data)").error
    writer.run_source(f"mapping = mmap.mmap(descriptor, {FILE_SIZE})")
    writer.try_source(f"for _ in range({FILE_SIZE // MIB}): mapping.write(data)")
    sync_error = writer.try_source("mapping.flush()").error
    stored_bytes = (cluster.mounts[0] / FILE_NAME).read_bytes().count(b"x")
    return Verdict(
        stored_bytes == FILE_SIZE and not write_error and not sync_error,
        expected,
        f"a successful fallocate, {stored_bytes // MIB} MiB, {write_error=}, {sync_error=}",
    )


run_case(store_after_second_fallocate, 3, "256M")
