#!/usr/bin/python3
"""The release of an unrelated lock loses the bytes that O_DIRECT is reading into a shared mapping.

A program copies a file from a local disk to the mount: it reads with O_DIRECT into a mapping of the
output, and then calls msync and close. No other process opens the output.
Trigger (no fault): another thread appends to a progress log under flock. With --rename, it replaces
a status file with mkstemp and rename instead.
Control: that thread appends without the lock.
"""

import fcntl
import mmap
import os
import sys
import tempfile
import threading
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case

FILE_SIZE, READ_SIZE = 4 * MIB, MIB // 4


def report_progress(directory, stop_event):
    with open(directory / "progress", "ab", 0) as log:
        while not stop_event.wait(0.001):
            if IS_CONTROL:
                log.write(b"copying\n")
            elif "--rename" in sys.argv:
                descriptor, path = tempfile.mkstemp(dir=directory)
                os.close(descriptor)
                os.rename(path, directory / "status")
            else:
                fcntl.flock(log, fcntl.LOCK_EX)
                log.write(b"copying\n")
                fcntl.flock(log, fcntl.LOCK_UN)


def copy_file(source_path, output_path):
    source = os.open(source_path, os.O_RDONLY | os.O_DIRECT)
    with open(output_path, "w+b") as output:
        output.truncate(FILE_SIZE)
        with mmap.mmap(output.fileno(), 0) as mapping:
            for offset in range(0, FILE_SIZE, READ_SIZE):
                with memoryview(mapping)[offset:offset + READ_SIZE] as target:
                    assert os.preadv(source, [target], offset) == READ_SIZE
                time.sleep(0.002)
            mapping.flush()
    os.close(source)


def check_copy(cluster):
    contents = os.urandom(FILE_SIZE)
    source_path = cluster.directory.parent / "source"
    source_path.write_bytes(contents)
    stop_event = threading.Event()
    threading.Thread(target=report_progress, args=(cluster.mounts[0], stop_event)).start()
    deadline = time.monotonic() + 30
    copy_count = 0
    while time.monotonic() < deadline:
        copy_count += 1
        copy_file(source_path, cluster.mounts[0] / "frame")
        copy = (cluster.mounts[1] / "frame").read_bytes()
        if copy != contents:
            break
    stop_event.set()
    wrong_count = sum(
        copy[offset:offset + mmap.PAGESIZE] != contents[offset:offset + mmap.PAGESIZE]
        for offset in range(0, FILE_SIZE, mmap.PAGESIZE)
    )
    return Verdict(
        wrong_count == 0,
        "equal copies",
        f"{wrong_count} wrong pages in copy {copy_count}, and no error",
    )


run_case(check_copy, disk_size="1G")
