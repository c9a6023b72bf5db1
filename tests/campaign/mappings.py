"""Accesses shared mappings so that a failed page fault is an error, and not SIGBUS."""

import errno
import mmap
import os


def map_file(descriptor: int, is_writable: bool) -> mmap.mmap:
    # With the length 0, Python reports a failure of its own fstat as EINVAL.
    return mmap.mmap(descriptor, os.fstat(descriptor).st_size,
                     access=mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ)


def copy_memory(source: bytes | mmap.mmap,
                destination: bytearray | memoryview | mmap.mmap) -> None:
    """Copies in the kernel. Raises EIO if a page of either buffer cannot be accessed."""
    with open(os.memfd_create("copy"), "r+b", buffering=0) as file:
        try:
            file.write(source)
            copied_size = os.preadv(file.fileno(), [destination], 0)
        except OSError as error:
            if error.errno != errno.EFAULT:
                raise
            copied_size = 0
    if copied_size != len(source):
        raise OSError(errno.EIO, f"copied {copied_size} of {len(source)} bytes")
