#!/usr/bin/python3
"""ATM-8, MAP-3, P2: a killed job cannot undo the work of its rerun on another node.

A job maps an image of zeros, and stores into its first half. Trigger: its node is cut off, and the
job is killed. The rerun on a peer overwrites the whole image in place, with zeros in the first
half, and closes it. When the first node rejoins, the killed job's pages replace those zeros.
--punch makes the rerun use a hole punch for them. --control makes the first job use pwrite.
"""

import mmap
import multiprocessing
import os
import subprocess
import sys
import time

import search_path  # noqa: F401
from history_support import run_case, wait_until_healthy

HALF_SIZE = 64 << 10


def create_image(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o644)
    os.ftruncate(descriptor, 2 * HALF_SIZE)
    return descriptor


def run_first_job(path, is_control, has_written):
    descriptor = create_image(path)
    if is_control:
        os.pwrite(descriptor, b"1" * HALF_SIZE, 0)
    else:
        image = mmap.mmap(descriptor, 2 * HALF_SIZE)
        image[:HALF_SIZE] = b"1" * HALF_SIZE
    has_written.set()
    time.sleep(600)


def rerun_killed_job(cluster, is_control):
    wait_until_healthy(cluster)
    paths = [mount / "image" for mount in cluster.mounts]
    has_written = multiprocessing.Event()
    job = multiprocessing.Process(target=run_first_job, args=(paths[3], is_control, has_written))
    job.start()
    assert has_written.wait(20)
    cluster.partition_nodes([3], [0, 1, 2])
    time.sleep(4)
    job.kill()
    job.join(2)
    print(f"2 s after SIGKILL: {job.exitcode=}")

    descriptor = os.open(paths[0], os.O_RDWR)
    if "--punch" in sys.argv:
        subprocess.run(["fallocate", "-p", "-l", str(HALF_SIZE), paths[0]], check=True, timeout=60)
    else:
        os.pwrite(descriptor, bytes(HALF_SIZE), 0)
    os.pwrite(descriptor, b"2" * HALF_SIZE, HALF_SIZE)
    os.close(descriptor)
    expected = bytes(HALF_SIZE) + b"2" * HALF_SIZE
    assert paths[1].read_bytes() == expected

    cluster.heal_network()
    job.join(30)
    wait_until_healthy(cluster)
    time.sleep(6)
    contents = paths[1].read_bytes()
    return contents != expected, (
        f"expected the rerun's closed contents, got {contents.count(b'1')} bytes of the killed job"
    )


run_case(rerun_killed_job, node_count=4, uses_namespaces=True)
