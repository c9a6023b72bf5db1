#!/usr/bin/python3
"""A failed io_uring or AIO write truncates the file to an outdated size, and removes a peer's
closed bytes.

Trigger: node 0 has a file open, and node 1 appends to it and closes it. An asynchronous append
on node 0 then fails with ENOSPC, after which Linux truncates the file to the size that it last
saw. No fault. With --pause, the cluster has room, and the append fails with EIO because node 0
was fenced. With --aio, it uses Linux AIO instead of io_uring. With --control, it is write(2).
"""

import errno
import os
import signal
import sys

import search_path  # noqa: F401
import asynchronous_io as aio
from data_support import IS_CONTROL, MIB, run_case

FIRST_RECORD, PEER_RECORD = b"a" * 4096, b"b" * MIB


def append_record(descriptor, record):
    """Returns the byte count or the negated errno."""
    if IS_CONTROL:
        try:
            return os.write(descriptor, record)
        except OSError as error:
            return -error.errno
    if "--aio" in sys.argv:
        return aio.run_aio_request(aio.IOCB_CMD_PWRITE, descriptor, record)
    return aio.run_io_uring_request(aio.IORING_OP_WRITE, descriptor, record)


def fill_cluster(mount):
    descriptor = os.open(mount / "filler", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    for write_size in (MIB, MIB // 16):
        try:
            while True:
                os.write(descriptor, bytes(write_size))
        except OSError as error:
            assert error.errno == errno.ENOSPC
    os.close(descriptor)


def check_append(cluster):
    descriptor = os.open(cluster.mounts[0] / "records", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, FIRST_RECORD)
    os.fsync(descriptor)
    if "--pause" in sys.argv:
        os.write(descriptor, b"unflushed")
        cluster.signal_node(0, signal.SIGSTOP)
    with open(cluster.mounts[1] / "records", "ab") as file:
        file.write(PEER_RECORD)
    if "--pause" in sys.argv:
        cluster.signal_node(0, signal.SIGCONT)
    else:
        fill_cluster(cluster.mounts[2])
    result = append_record(descriptor, b"c" * MIB)
    assert result < 0, f"expected the append to fail, got {result}"
    contents = (cluster.mounts[2] / "records").read_bytes()
    return not contents.startswith(FIRST_RECORD + PEER_RECORD), (
        f"expected the peer's {len(PEER_RECORD)} closed bytes after {errno.errorcode[-result]}, "
        f"got {contents.count(b'b')}"
    )


run_case(check_append, 3, disk_size="128M")
