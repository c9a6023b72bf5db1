#!/usr/bin/python3
"""An io_uring or AIO read through an O_RDWR descriptor reports end of file before a peer's closed
append.

Trigger: node 0 keeps a file open with O_RDWR, node 1 appends and closes, and node 0 reads the
new range asynchronously. No fault. With --control, the reads are pread(2).
"""

import ctypes
import mmap
import os
import struct
import time

import search_path  # noqa: F401
import asynchronous_io as aio
from data_support import IS_CONTROL, run_case

BLOCK_SIZE = 4096
IOCB_CMD_PREAD, IORING_OP_READ = 0, 22


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def read_with_aio(descriptor, buffer, offset):
    context = ctypes.c_ulong()
    aio.invoke_system_call(aio.SYS_IO_SETUP, 1, ctypes.byref(context))
    request = ctypes.create_string_buffer(
        struct.pack(  # struct iocb
            "=16xH2xIQQq16x", IOCB_CMD_PREAD, descriptor, get_address(buffer), len(buffer), offset
        )
    )
    aio.invoke_system_call(aio.SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.pointer(request)))
    event = ctypes.create_string_buffer(32)  # struct io_event
    aio.invoke_system_call(aio.SYS_IO_GETEVENTS, context, 1, 1, event, 0)
    return struct.unpack_from("=q", event, 16)[0]


def read_with_io_uring(descriptor, buffer, offset):
    parameters = ctypes.create_string_buffer(120)  # struct io_uring_params
    ring = aio.invoke_system_call(aio.SYS_IO_URING_SETUP, 1, parameters)
    tail_offset, completions_offset = struct.unpack_from("=44xI52xI", parameters)
    rings, entries = mmap.mmap(ring, mmap.PAGESIZE), mmap.mmap(ring, 64, offset=aio.IORING_OFF_SQES)
    struct.pack_into(
        "=B3xiQQI", entries, 0, IORING_OP_READ, descriptor, offset, get_address(buffer), len(buffer)
    )
    struct.pack_into("=I", rings, tail_offset, 1)
    aio.invoke_system_call(aio.SYS_IO_URING_ENTER, ring, 1, 1, aio.IORING_ENTER_GETEVENTS, 0, 0)
    return struct.unpack_from("=8xi", rings, completions_offset)[0]


def read_with_pread(descriptor, buffer, offset):
    return os.preadv(descriptor, [buffer], offset)


def check_reads(cluster):
    byte_counts = {}
    for name, read_block, flags in [
        ("io_uring", read_with_io_uring, 0),
        ("io_uring+O_DIRECT", read_with_io_uring, os.O_DIRECT),
        ("aio", read_with_aio, 0),
        ("aio+O_DIRECT", read_with_aio, os.O_DIRECT),
    ]:
        (cluster.mounts[1] / name).write_bytes(b"a" * BLOCK_SIZE)
        descriptor = os.open(cluster.mounts[0] / name, os.O_RDWR | flags)
        with open(cluster.mounts[1] / name, "ab") as file:
            file.write(b"b" * BLOCK_SIZE)
        time.sleep(2.5)  # Exceeds every timeout of the kernel's attributes.
        byte_counts[name] = (read_with_pread if IS_CONTROL else read_block)(
            descriptor, mmap.mmap(-1, BLOCK_SIZE), BLOCK_SIZE
        )
    return any(0 <= count < BLOCK_SIZE for count in byte_counts.values()), (
        f"expected {BLOCK_SIZE} bytes from each read 2.5 s after the peer's close, got "
        f"{byte_counts}"
    )


run_case(check_reads, 3)
