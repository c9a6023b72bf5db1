#!/usr/bin/python3
"""On Linux 6.1, a fence keeps the mapped stores of a file that no peer has used.

Trigger: the program fills the file with write(2), maps it and stores a byte; its node is then
paused for 7 s. The script runs itself through scripts/run-on-debian-kernel.sh. With --control,
there is no pause. With --guest, it runs on the current kernel.
"""

import errno
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import search_path  # noqa: F401
from data_support import SharedMapping
from studio_support import IS_CONTROL, run_case

FILE_SIZE, GUEST_TIMEOUT = 8192, 400


def check_mapped_store(cluster):
    descriptor = os.open(cluster.mounts[0] / "cache", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"w" * FILE_SIZE)
    os.fsync(descriptor)
    mapping = SharedMapping(descriptor, FILE_SIZE)
    mapping.store_bytes(0, b"S")
    if not IS_CONTROL:
        cluster.signal_node(0, signal.SIGSTOP)
        time.sleep(7)
        cluster.signal_node(0, signal.SIGCONT)
    try:
        mapping.sync_pages()
        result = "success"
    except OSError as error:
        result = errno.errorcode[error.errno]
    first_byte = (cluster.mounts[1] / "cache").read_bytes()[:1]
    return (result, first_byte) != (
        "success",
        b"S",
    ), f"expected success from msync and b'S', got {result} and {first_byte}"


if "--guest" in sys.argv:
    run_case(check_mapped_store, settings={"uses_busy_polling": False})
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
