#!/usr/bin/python3
"""A file that holds only nonzero bytes never reads as zero.

Node 1 appends and closes. On node 0, three threads reopen and read the file, and one stores to
its last byte through a mapping, which may fail with EIO. This is the stress loop `store-
peer_append`, on a new file every 0.5 s. `--control` leaves out the mapping.
"""

import contextlib
import ctypes
import mmap
import os
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import search_path  # noqa: F401
from harness import use_cluster

DURATION_SECONDS = 150
IS_CONTROL = "--control" in sys.argv


def race_on_file(paths: list[Path]) -> list[int]:
    """Returns the offsets at which node 0 read a zero."""
    zero_offsets: list[int] = []
    deadline = time.monotonic() + 0.5

    def repeat_step(step: Callable[[], None]) -> None:
        while time.monotonic() < deadline and not zero_offsets:
            step()

    def append_record() -> None:
        with open(paths[1], "ab", buffering=0) as file:
            file.write(b"x" * 16)

    def store_last_byte() -> None:
        with (
            contextlib.suppress(OSError),
            open(paths[0], "r+b") as file,
            mmap.mmap(file.fileno(), 0) as mapping,
        ):
            # The kernel makes the store, so that a refused page fault gives EFAULT, not SIGBUS.
            reader, writer = os.pipe()
            os.write(writer, b"y")
            address = ctypes.addressof(ctypes.c_char.from_buffer(mapping, len(mapping) - 1))
            ctypes.CDLL(None).read(reader, ctypes.c_void_p(address), 1)
            os.close(reader)
            os.close(writer)
            mapping.flush()

    def read_contents() -> None:
        if (offset := paths[0].read_bytes().find(0)) >= 0:
            zero_offsets.append(offset)

    paths[0].write_bytes(b"x")
    steps = [append_record, *[read_contents] * 3, *([] if IS_CONTROL else [store_last_byte])]
    threads = [threading.Thread(target=repeat_step, args=(step,), daemon=True) for step in steps]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(30)
    return zero_offsets


with use_cluster() as cluster:
    end_time, file_count, result = time.monotonic() + DURATION_SECONDS, 0, ""
    while time.monotonic() < end_time and not result:
        file_count += 1
        file_paths = [mount / f"file{file_count}" for mount in cluster.mounts]
        if offsets := race_on_file(file_paths):
            is_stored = 0 in file_paths[2].read_bytes()
            result = (
                f"a zero at offset {offsets[0]}, which is "
                f"{'also' if is_stored else 'not'} in the stored file"
            )
print(f"expected no zero byte in {file_count} files, got {result or 'none'}")
sys.exit(bool(result))
