#!/usr/bin/python3
"""If preallocated space is gone, `write` fails before it accepts data (docs/space.md).

Trigger: one of three nodes is stopped in an orderly way. A program then preallocates as much as
fallocate grants. The repair of the older files starts after that, and takes a part of this
space. The program writes only after the repair. With --control, the repair precedes the fallocate.
ENOSPC from `write` without a loss of earlier writes is correct.
"""

import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case

BACKFILL_DELAY_SECONDS = 20


def write_after_repair(cluster):
    for index in range(120):
        (cluster.mounts[index % 3] / f"frame{index}").write_bytes(bytes(MIB))
    time.sleep(8)
    cluster.stop_node(2)
    time.sleep(BACKFILL_DELAY_SECONDS + 25 if IS_CONTROL else 2)
    file_size = 170 * MIB
    writer = Program(path=cluster.mounts[1] / "volume", data=b"x" * MIB)
    writer.run_source("descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)")
    while writer.try_source(f"os.posix_fallocate(descriptor, 0, {file_size})").error:
        file_size -= 10 * MIB
        assert file_size > 0, "every fallocate has failed"
    time.sleep(0 if IS_CONTROL else BACKFILL_DELAY_SECONDS + 15)
    accepted_bytes, write_error = 0, None
    while accepted_bytes < file_size and not write_error:
        result = writer.try_source("os.write(descriptor, data)")
        accepted_bytes, write_error = accepted_bytes + (result.value or 0), result.error
    close_error = writer.try_source("os.close(descriptor)").error
    stored_bytes = (cluster.mounts[0] / "volume").read_bytes().count(b"x")
    return Verdict(
        stored_bytes == accepted_bytes and not close_error,
        f"close to store the {accepted_bytes // MIB} of {file_size // MIB} MiB that write accepted",
        f"{stored_bytes // MIB} MiB, {write_error=}, {close_error=}",
    )


run_case(write_after_repair, 3, "256M", {"backfill_delay_seconds": BACKFILL_DELAY_SECONDS})
