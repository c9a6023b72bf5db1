#!/usr/bin/python3
"""The times of a shared directory stop advancing at the first stat or listing after
0.1 s without a change, so tar can archive it at once.

Trigger: 95 nodes create files in one directory, and another node runs tar 0.2 s after the last
close. No fault. With --control, only 8 nodes write.
"""

import concurrent.futures
import subprocess
import sys
import threading
import time

import search_path  # noqa: F401
from harness import run_in_child, use_cluster

NODE_COUNT = 96
WRITER_COUNT = 8 if "--control" in sys.argv else NODE_COUNT - 1
ROUND_COUNT = 5
IDLE_SECONDS = 0.2


def write_files(directory, index, barrier):
    for sequence in range(4):
        barrier.wait(60)
        (directory / f"{index}.{sequence}.exr").write_bytes(b"frame")


def check_archives(cluster):
    failure_count = 0
    for round_index in range(ROUND_COUNT):
        name = f"shot{round_index}"
        (cluster.mounts[0] / name).mkdir()
        barrier = threading.Barrier(WRITER_COUNT)
        with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
            futures = [
                executor.submit(write_files, cluster.mounts[index] / name, index, barrier)
                for index in range(1, WRITER_COUNT + 1)
            ]
        for future in futures:
            future.result()
        time.sleep(IDLE_SECONDS)
        result = subprocess.run(
            ["tar", "-cf", "-", "-C", cluster.mounts[0], name], capture_output=True, timeout=60
        )
        print(f"tar exited with {result.returncode}: {result.stderr.decode().strip()}", flush=True)
        failure_count += result.returncode == 1
    assert failure_count == 0, f"expected 0 failures of tar, got {failure_count} of {ROUND_COUNT}"


try:
    with use_cluster(NODE_COUNT, settings={"memory_budget": "64M"}) as cluster:
        run_in_child(lambda: check_archives(cluster), 150, starts_group=True)
except (AssertionError, OSError, subprocess.SubprocessError) as error:
    print(error)
    sys.exit(1 if "failures of tar" in str(error) else 2)
print(f"expected 0 failures of tar, got 0 of {ROUND_COUNT}")
