#!/usr/bin/python3
"""On Linux 6.1, a 200-byte write through an O_RDWR descriptor interleaves with a peer's write.

Trigger: two nodes keep overwriting 200 bytes that cross a page boundary. No fault. The script
runs itself through scripts/run-on-debian-kernel.sh. With --control, both descriptors are
O_WRONLY.
"""

import multiprocessing
import os
import subprocess
import time
import sys
from pathlib import Path

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case

ROUND_COUNT, GUEST_TIMEOUT = 20, 230


def overwrite_record(path, letter, flags, barrier, stop_event):
    for _ in range(ROUND_COUNT):
        descriptor = os.open(path, flags)
        barrier.wait()
        while not stop_event.is_set():
            assert os.pwrite(descriptor, letter * 200, 4000) == 200
        os.close(descriptor)
        barrier.wait()


def check_overwrites(cluster):
    (cluster.mounts[2] / "table").write_bytes(bytes(8192))
    barrier, stop_event = multiprocessing.Barrier(3, timeout=60), multiprocessing.Event()
    for mount, letter, flags in zip(
        cluster.mounts, (b"a", b"b"), (os.O_WRONLY if IS_CONTROL else os.O_RDWR, os.O_WRONLY)
    ):
        multiprocessing.Process(
            target=overwrite_record, args=(mount / "table", letter, flags, barrier, stop_event)
        ).start()
    mixed_count = 0
    for _ in range(ROUND_COUNT):
        stop_event.clear()
        barrier.wait()
        time.sleep(0.3)
        stop_event.set()
        barrier.wait()
        contents = (cluster.mounts[2] / "table").read_bytes()
        mixed_count += b"a" in contents and b"b" in contents
    return (
        mixed_count > 0,
        f"expected one node's bytes after each of {ROUND_COUNT} rounds, got a mix after "
        f"{mixed_count}",
    )


if "--guest" in sys.argv:
    run_case(check_overwrites, 3, settings={"uses_busy_polling": False})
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
