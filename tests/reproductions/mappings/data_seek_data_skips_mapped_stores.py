#!/usr/bin/python3
"""SEEK_DATA ignores stores through a shared mapping, so `cp` on the same node copies zeros.

Trigger: a program extends a file with ftruncate and fills it through a mapping, and `cp` copies
it on that node while it is still mapped. `read` returns the stored bytes. No fault. With
--control, the program calls msync first. With --local-disk, the file is in /var/tmp.
"""

import multiprocessing
import os
import subprocess
import time
import sys

import search_path  # noqa: F401
from data_support import IS_CONTROL, MIB, SharedMapping, run_case

CONTENTS = b"x" * MIB


def fill_mapping(path, stored_event):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, len(CONTENTS))
    mapping = SharedMapping(descriptor, len(CONTENTS))
    mapping.store_bytes(0, CONTENTS)
    if IS_CONTROL:
        mapping.sync_pages()
    stored_event.set()
    time.sleep(60)


def check_copy(cluster):
    directory = cluster.directory if "--local-disk" in sys.argv else cluster.mounts[0]
    stored_event = multiprocessing.Event()
    multiprocessing.Process(target=fill_mapping, args=(directory / "cache", stored_event)).start()
    assert stored_event.wait(30)
    time.sleep(1)
    subprocess.run(["cp", directory / "cache", directory / "copy"], check=True)
    assert (directory / "cache").read_bytes() == CONTENTS
    copy = (directory / "copy").read_bytes()
    return (
        copy != CONTENTS,
        f"expected {len(CONTENTS)} stored bytes in the copy, got {copy.count(b'x')}",
    )


run_case(check_copy, 3)
