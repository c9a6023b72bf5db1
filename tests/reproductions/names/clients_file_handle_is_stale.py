#!/usr/bin/python3
"""Open_by_handle_at(2) opens an existing file, as NFS servers and virtiofsd require.

Trigger (no fault): the kernel evicts the inode after name_to_handle_at(2) has succeeded. A remount
stands in for memory pressure, because it shrinks the caches of this mount only. With
--control, an O_PATH descriptor keeps the inode in the kernel.
"""

import ctypes
import errno
import os
import struct

import search_path  # noqa: F401
from data_support import IS_CONTROL, check_result, libc, run_case

MAX_HANDLE_SIZE = 128
MS_NOSUID, MS_NODEV, MS_REMOUNT = 2, 4, 32


def check_file_handle(cluster):
    path = cluster.mounts[0] / "frame.exr"
    path.write_bytes(b"frame")
    if IS_CONTROL:
        os.open(path, os.O_PATH)
    root = os.open(cluster.mounts[0], os.O_RDONLY)
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_SIZE), 8 + MAX_HANDLE_SIZE)
    check_result(
        libc.name_to_handle_at(root, b"frame.exr", handle, ctypes.byref(ctypes.c_int()), 0)
    )
    check_result(
        libc.mount(None, bytes(cluster.mounts[0]), None, MS_REMOUNT | MS_NOSUID | MS_NODEV, None)
    )
    descriptor = libc.open_by_handle_at(root, handle, os.O_RDONLY)
    actual = os.read(descriptor, 100) if descriptor >= 0 else errno.errorcode[ctypes.get_errno()]
    return actual != b"frame", f"expected b'frame' through the handle, got {actual}"


run_case(check_file_handle, 3)
