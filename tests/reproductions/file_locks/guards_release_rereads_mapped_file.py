#!/usr/bin/python3
"""Each release of a lock makes its holder read all of its writable mappings from the cluster again.

A program scans a cache file that it has mapped for writing, and appends a line to a log after each
scan. It stores nothing in the mapping, and no other process opens that file.
Trigger (no fault): it appends under flock.
Control: it appends without the lock.
"""

import fcntl
import mmap
import os
import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case

FILE_SIZE, SCAN_COUNT = 256 * MIB, 20


def check_reads(cluster):
    mount = cluster.mounts[0]
    (mount / "cache").write_bytes(os.urandom(MIB) * (FILE_SIZE // MIB))
    with (open(mount / "cache", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
          open(mount / "log", "ab", 0) as log):
        mapping[::mmap.PAGESIZE]
        initial_count = cluster.get_metrics(0)["fuse_read_bytes_total"]
        start_time = time.monotonic()
        for _ in range(SCAN_COUNT):
            if not IS_CONTROL:
                fcntl.flock(log, fcntl.LOCK_EX)
            log.write(b"scanning\n")
            if not IS_CONTROL:
                fcntl.flock(log, fcntl.LOCK_UN)
            mapping[::mmap.PAGESIZE]
        duration = time.monotonic() - start_time
        byte_count = cluster.get_metrics(0)["fuse_read_bytes_total"] - initial_count
    return Verdict(
        byte_count < FILE_SIZE,
        "scans from the kernel's cache",
        f"{byte_count // MIB} MiB of reads in {duration:.2f} s",
    )


run_case(check_reads, disk_size="1G")
