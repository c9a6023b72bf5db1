#!/usr/bin/python3
"""On Linux 6.1, a 1,000-byte write with O_APPEND is contiguous.

Trigger (no fault): two nodes open a log with O_RDWR and set O_APPEND with fcntl(2), as fdopen(3)
does for mode "a". The script runs itself through scripts/run-on-debian-kernel.sh. With
--control, open(2) sets O_APPEND.
"""

import fcntl
import multiprocessing
import os
import subprocess
import sys
from pathlib import Path

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case

RECORD_COUNT, RECORD_SIZE, GUEST_TIMEOUT = 500, 1000, 400
RECORDS = [letter * (RECORD_SIZE - 1) + b"\n" for letter in (b"a", b"b")]


def append_records(path, record, barrier):
    descriptor = os.open(path, os.O_RDWR | (os.O_APPEND if IS_CONTROL else 0))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    barrier.wait()
    for _ in range(RECORD_COUNT):
        assert os.write(descriptor, record) == RECORD_SIZE
    os.close(descriptor)


def check_appends(cluster):
    (cluster.mounts[2] / "log").touch()
    barrier = multiprocessing.Barrier(2, timeout=60)
    writers = [
        multiprocessing.Process(target=append_records, args=(mount / "log", record, barrier))
        for mount, record in zip(cluster.mounts, RECORDS)
    ]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
        assert writer.exitcode == 0
    lines = (cluster.mounts[2] / "log").read_bytes().splitlines(keepends=True)
    intact_count = sum(line in RECORDS for line in lines)
    return (
        intact_count != 2 * RECORD_COUNT,
        f"expected {2 * RECORD_COUNT} intact records, got {intact_count}",
    )


if "--guest" in sys.argv:
    run_case(check_appends, settings={"uses_busy_polling": False})
# timeout(1) signals the whole process group, and so QEMU too.
result = subprocess.run(
    [
        "timeout",
        str(GUEST_TIMEOUT),
        "scripts/run-on-debian-kernel.sh",
        Path(__file__).resolve(),
        "--guest",
        *sys.argv[1:],
    ],
    capture_output=True,
    text=True,
)
result_lines = [line for line in result.stdout.splitlines() if line.startswith("expected ")]
print(
    result_lines[-1]
    if result_lines
    else f"expected a result from the guest, got {result.stderr[-200:]!r}"
)
sys.exit(result.returncode if result_lines and result.returncode in (0, 1) else 2)
