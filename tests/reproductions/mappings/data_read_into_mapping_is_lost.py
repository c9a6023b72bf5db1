#!/usr/bin/python3
"""Bytes that read(2) copies into a shared mapping are lost, although read, msync and close succeed.

Trigger: node 0 reads tiles from an O_RDWR descriptor into its half of a mapped output file,
while node 1 writes the other half. No fault. With --control, node 1 writes nothing. With --one-
node, the second process appends to the file on node 0.
"""

import ctypes
import multiprocessing
import os
import sys

import search_path  # noqa: F401
from data_support import IS_CONTROL, KIB, SharedMapping, run_case

ROUND_COUNT, TILE_SIZE, TILE_COUNT = 24, 1024 * KIB, 32
HALF_SIZE = TILE_SIZE * TILE_COUNT


def write_second_half(path, stop_event):
    descriptor = os.open(path, os.O_WRONLY)
    offset = HALF_SIZE
    while not IS_CONTROL and not stop_event.wait(0.002):
        offset += os.pwrite(descriptor, b"p" * 4096, offset)
    os.close(descriptor)


def count_missing_bytes(cluster):
    is_one_node = "--one-node" in sys.argv
    (cluster.mounts[0] / "output").write_bytes(b"")
    os.truncate(cluster.mounts[0] / "output", HALF_SIZE if is_one_node else 2 * HALF_SIZE)
    stop_event = multiprocessing.Event()
    writer = multiprocessing.Process(
        target=write_second_half,
        args=(cluster.mounts[0 if is_one_node else 1] / "output", stop_event),
    )
    writer.start()
    source = os.open(cluster.mounts[0] / "tiles", os.O_RDWR)
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR)
    mapping = SharedMapping(output, HALF_SIZE)
    try:
        for offset in range(0, HALF_SIZE, TILE_SIZE):
            target = (ctypes.c_char * TILE_SIZE).from_address(mapping.address + offset)
            assert os.preadv(source, [target], offset) == TILE_SIZE
        mapping.sync_pages()
        mapping.unmap_pages()
        os.close(output)
    except OSError as error:
        print(f"the loss was reported: {error}")
        return 0
    finally:
        stop_event.set()
        writer.join()
    return HALF_SIZE - (cluster.mounts[2] / "output").read_bytes().count(b"t")


def check_tiles(cluster):
    (cluster.mounts[2] / "tiles").write_bytes(b"t" * HALF_SIZE)
    missing_counts = [count_missing_bytes(cluster) for _ in range(ROUND_COUNT)]
    return any(
        missing_counts
    ), f"expected no missing bytes after msync and close, got {missing_counts}"


run_case(check_tiles, 3)
