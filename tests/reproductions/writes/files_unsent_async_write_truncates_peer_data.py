#!/usr/bin/python3
"""An AIO write that fails before it reaches the node truncates a peer's closed append.

Trigger: node 1 has a log open. Node 0 appends 1 MiB and closes it. 3 s later, node 1 submits an
AIO append whose buffer maps a local file that has been truncated, so it fails with EFAULT. With
--control, the source file keeps its size.
"""

import ctypes
import struct
import os
import time

import search_path  # noqa: F401

from data_support import IS_CONTROL, MIB, SharedMapping, check_result, libc, run_case

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, IOCB_CMD_PWRITE = 206, 208, 209, 1


def submit_write(descriptor, address, size):
    context, event = ctypes.c_ulong(), ctypes.create_string_buffer(32)
    check_result(libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)))
    request = ctypes.create_string_buffer(
        struct.pack(
            "QIIHhIQQqQII", 0, 0, 0, IOCB_CMD_PWRITE, 0, descriptor, address, size, 0, 0, 0, 0
        )
    )
    pointer = ctypes.c_void_p(ctypes.addressof(request))
    check_result(libc.syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(pointer)))
    check_result(libc.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None))
    return struct.unpack("QQqq", event)[2]


def append_from_truncated_source(cluster):
    peer, local, observer = (mount / "log" for mount in cluster.mounts)
    peer.write_bytes(b"header")
    descriptor = os.open(local, os.O_WRONLY | os.O_APPEND)
    with peer.open("ab") as file:
        file.write(b"P" * MIB)
    time.sleep(3)
    source = os.memfd_create("source")
    os.write(source, b"s" * 4096)
    mapping = SharedMapping(source, 4096)
    if not IS_CONTROL:
        os.ftruncate(source, 0)
    print("result of the write:", submit_write(descriptor, mapping.address, 4096))
    os.close(descriptor)
    byte_count = observer.read_bytes().count(b"P")
    return byte_count != MIB, f"expected {MIB} bytes of the peer's append, got {byte_count}"


run_case(append_from_truncated_source, 3, timeout=40)
