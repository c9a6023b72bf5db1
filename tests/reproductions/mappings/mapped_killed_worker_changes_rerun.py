#!/usr/bin/python3
"""ATM-8, MAP-3, P2: a killed job cannot undo the work of its rerun on another node.

A supervisor opens an image of zeros, and forks a job, which maps it and stores into its first half.
Trigger: the node is cut off, and the job is killed. The rerun on a peer overwrites the whole image
in place, with zeros in the first half, and closes it. When the first node rejoins, the killed job's
pages replace those zeros, because the opener is alive. --control makes the job open the image.
"""

import mmap
import multiprocessing
import os
import time

import search_path  # noqa: F401
from history_support import run_case, wait_until_healthy

HALF_SIZE = 64 << 10


def create_image(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o644)
    os.ftruncate(descriptor, 2 * HALF_SIZE)
    return descriptor


def run_first_job(path, inherited_descriptor, has_written):
    time.sleep(0.5)  # The supervisor's close would write the pages back.
    image = mmap.mmap(inherited_descriptor or create_image(path), 2 * HALF_SIZE)
    image[:HALF_SIZE] = b"1" * HALF_SIZE
    has_written.set()
    time.sleep(600)


def rerun_killed_job(cluster, is_control):
    wait_until_healthy(cluster)
    paths = [mount / "image" for mount in cluster.mounts]
    has_written = multiprocessing.Event()
    descriptor = None if is_control else create_image(paths[3])
    job = multiprocessing.Process(target=run_first_job, args=(paths[3], descriptor, has_written))
    job.start()
    if descriptor:
        os.close(descriptor)
    assert has_written.wait(20)
    cluster.partition_nodes([3], [0, 1, 2])
    time.sleep(4)
    job.kill()
    job.join(2)
    print(f"2 s after SIGKILL: {job.exitcode=}")

    descriptor = os.open(paths[0], os.O_RDWR)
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
