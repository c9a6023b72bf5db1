#!/usr/bin/python3
"""An open after a peer's close and rename reads the new file.

Trigger (no fault): node 1 has a large file in its page cache, and node 0 has since rewritten its
header. The next stat on node 1 makes the kernel drop those pages. Meanwhile node 0 renames the
file to a backup name, and a new file to its name. An open on node 1 that starts after all these
calls have returned must read the new file. With --control, the renames start after the stat has
returned.
"""

import os
import threading
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, run_case

FILE_SIZE_MIB = int(os.environ.get("FILE_SIZE_MIB", 128))
ROUND_COUNT = 5


def read_prefix(path):
    with open(path, "rb", buffering=0) as file:
        return file.read(3)


def run_round(writer_path, reader_path):
    """Returns for how many seconds after the rename node 1 opened the old file, or 0."""
    with open(writer_path, "wb") as file:
        for _ in range(FILE_SIZE_MIB):
            file.write(b"old." * (1 << 18))
    staged_path = writer_path.with_suffix(".part")
    staged_path.write_bytes(b"new")
    with open(reader_path, "rb", buffering=0) as file:
        while file.read(1 << 20):
            pass
    with open(writer_path, "r+b") as file:
        file.write(b"old.")
    time.sleep(1.2)  # A name gets its full timeout 1 s after the last change.
    stat_thread = threading.Thread(target=os.stat, args=[reader_path])
    stat_thread.start()
    if IS_CONTROL:
        stat_thread.join()
    time.sleep(0.002)
    os.rename(writer_path, writer_path.with_suffix(".bak"))
    os.rename(staged_path, writer_path)
    rename_time = time.monotonic()
    stat_thread.join()
    stale_duration = 0
    while time.monotonic() < rename_time + 5:
        open_time = time.monotonic()
        if read_prefix(reader_path) == b"new":
            break
        stale_duration = open_time - rename_time
        time.sleep(0.02)
    writer_path.with_suffix(".bak").unlink()
    return stale_duration


def check_open_after_rename(cluster):
    durations = [
        run_round(*(mount / f"cache{index}.abc" for mount in cluster.mounts[:2]))
        for index in range(ROUND_COUNT)
    ]
    stale_count = sum(duration > 0 for duration in durations)
    return stale_count > 0, (
        f"expected the new contents after the rename in {ROUND_COUNT} rounds, got the old contents "
        f"in {stale_count}, for up to {max(durations):.2f} s"
    )


run_case(check_open_after_rename)
