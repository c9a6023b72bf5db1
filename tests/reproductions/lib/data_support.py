"""System calls for the cases that concern file contents."""

import ctypes
import functools
import json
import mmap
import os

import harness
from harness import IS_CONTROL, KIB, MIB  # noqa: F401
from local_cluster import run_wutong

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
MS_SYNC = 4

libc = ctypes.CDLL(None, use_errno=True)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
libc.mmap.restype = libc.syscall.restype = ctypes.c_long
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def check_result(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def allocate_range(descriptor, mode, offset, size):
    check_result(libc.fallocate(descriptor, mode, offset, size))


def punch_hole(descriptor, offset, size):
    allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size)


class SharedMapping:
    """Calls only mmap(2). Python's mmap module also calls fstat(2) and dup(2)."""

    def __init__(self, descriptor, size, offset=0):
        self.size = size
        self.address = check_result(
            libc.mmap(
                None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, offset
            )
        )

    def load_bytes(self, offset, size):
        return ctypes.string_at(self.address + offset, size)

    def store_bytes(self, offset, contents):
        ctypes.memmove(self.address + offset, contents, len(contents))

    def sync_pages(self):
        check_result(libc.msync(self.address, self.size, MS_SYNC))

    def unmap_pages(self):
        check_result(libc.munmap(self.address, self.size))


def run_query(command, path):
    return json.loads(run_wutong(command, path, "--json", timeout=60).stdout)


run_case = functools.partial(harness.run_case, checks_stop=False)
