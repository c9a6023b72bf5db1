"""Recorded operations. Each is a few system calls on a path relative to the working directory."""

import ctypes
import errno
import os
import stat

from posix_support import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range, libc

from .contents import (MIN_SIZE, compute_digest, generate_contents, identify_contents,
                       parse_version, split_log)
from .history import XATTR_SUFFIX, Operation, Recorder, refused_open_paths
from .mappings import copy_memory, map_file

READ_SIZE = WRITE_SIZE = 256 * 1024
MIN_FULL_REQUEST_SIZE = 255 * 4096  # A request has 256 pages, of which the first can be partial.
XATTR_NAME = "user.version"


def check_byte_count(byte_count: int) -> int:
    """For calls through libc. Those of `os` are repeated after EINTR, which would hide it."""
    if byte_count < 0:
        raise OSError(ctypes.get_errno(), "the transfer failed")
    return byte_count


def write_file(path: str, flags: int, contents: bytes) -> None:
    descriptor = os.open(path, os.O_WRONLY | flags, 0o644)
    try:
        offset = 0
        while offset < len(contents):
            piece = contents[offset:offset + WRITE_SIZE]
            offset += check_byte_count(libc.write(descriptor, piece, ctypes.c_size_t(len(piece))))
    finally:
        os.close(descriptor)


def check_write_size(written_size: int, expected_size: int) -> None:
    """The kernel splits a write above 1 MiB, and reports a later part's error as a short count."""
    if written_size != expected_size:
        assert written_size >= MIN_FULL_REQUEST_SIZE, f"{written_size=}, {expected_size=}"
        raise OSError(errno.EIO, f"wrote {written_size} of {expected_size} bytes")


def read_to_end(descriptor: int) -> bytes:
    """Stops at the first short read, because a second one could hide an outdated size."""
    contents, buffer, byte_count = b"", ctypes.create_string_buffer(READ_SIZE), READ_SIZE
    while byte_count == READ_SIZE:
        byte_count = check_byte_count(libc.pread(descriptor, buffer, ctypes.c_size_t(READ_SIZE),
                                                 ctypes.c_int64(len(contents))))
        contents += ctypes.string_at(buffer, byte_count)
    return contents


def open_for_reading(path: str) -> int:
    """The node on which a new file has lost writes opens it only for a caller that can write."""
    try:
        return os.open(path, os.O_RDONLY)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        refused_open_paths.append(path)
        return os.open(path, os.O_RDWR)


def read_all_bytes(path: str) -> bytes:
    with open(open_for_reading(path), "rb") as file:
        return file.read()


def read_without_stat(path: str) -> bytes:
    """An `fstat` would refresh the size."""
    descriptor = open_for_reading(path)
    try:
        return read_to_end(descriptor)
    finally:
        os.close(descriptor)


class FileCalls:
    def __init__(self, recorder: Recorder) -> None:
        self._run = recorder.run_operation

    def publish_file(self, path: str, version: str) -> Operation:
        contents = generate_contents(version)
        return self._run("publish", path, lambda: write_file(path, os.O_CREAT, contents),
                         version=version)

    def rewrite_file(self, path: str, version: str, truncates: bool) -> Operation:
        contents, flags = generate_contents(version), os.O_TRUNC if truncates else 0
        return self._run("rewrite", path, lambda: write_file(path, flags, contents),
                         version=version, truncates=truncates)

    def append_line(self, path: str, line: str, extra_flags: int = 0) -> Operation:
        flags, contents = os.O_CREAT | os.O_APPEND | extra_flags, line.encode() + b"\n"
        return self._run("append", path, lambda: write_file(path, flags, contents), line=line)

    def create_exclusive(self, path: str) -> Operation:
        return self._run("create", path, lambda: write_file(path, os.O_CREAT | os.O_EXCL, b""))

    def create_directory(self, path: str) -> Operation:
        return self._run("mkdir", path, lambda: os.mkdir(path))

    def create_symlink(self, path: str, target: str) -> Operation:
        return self._run("symlink", path, lambda: os.symlink(target, path), version=target)

    def link_file(self, source: str, path: str, version: str) -> Operation:
        return self._run("link", path, lambda: os.link(source, path), version=version)

    def unlink_file(self, path: str) -> Operation:
        return self._run("unlink", path, lambda: os.unlink(path))

    def set_link_count(self, source: str, path: str, link_count: int, creates: bool) -> Operation:
        """Creates or removes `path` as a link to `source`, which then has `link_count` links."""
        return self._run("link" if creates else "unlink", path,
                         lambda: os.link(source, path) if creates else os.unlink(path),
                         source=source, link_count=link_count)

    def remove_directory(self, path: str) -> Operation:
        return self._run("rmdir", path, lambda: os.rmdir(path))

    def rename_path(self, source: str, target: str, version: str | None = None) -> Operation:
        """`version` is the contents of `source`, or None if it is a directory."""
        return self._run("rename", source, lambda: os.rename(source, target), target=target,
                         version=version)

    def change_mode(self, path: str, mode: int) -> Operation:
        return self._run("chmod", path, lambda: os.chmod(path, mode), mode=mode)

    def extend_file(self, path: str, size: int, flags: int, truncates: bool) -> Operation:
        """`size` must exceed the current size."""
        def set_size() -> None:
            descriptor = os.open(path, flags)
            try:
                if truncates:
                    os.ftruncate(descriptor, size)
                else:
                    os.pwrite(descriptor, b"\n", size - 1)
            finally:
                os.close(descriptor)

        return self._run("extend", path, set_size, size=size)

    def truncate_file(self, path: str, new_contents: bytes) -> Operation:
        return self._run("truncate", path, lambda: os.truncate(path, len(new_contents)),
                         version=compute_digest(new_contents))

    def punch_hole(self, path: str, offset: int, size: int, new_contents: bytes) -> Operation:
        def deallocate_range() -> None:
            with open(path, "r+b", buffering=0) as file:
                allocate_range(file.fileno(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                               size)

        return self._run("punch", path, deallocate_range, version=compute_digest(new_contents))

    def set_xattr(self, path: str, version: str) -> Operation:
        value = generate_contents(version)
        return self._run("setxattr", path + XATTR_SUFFIX,
                         lambda: os.setxattr(path, XATTR_NAME, value), version=version)

    def remove_xattr(self, path: str) -> Operation:
        return self._run("removexattr", path + XATTR_SUFFIX,
                         lambda: os.removexattr(path, XATTR_NAME))

    def get_xattr(self, path: str) -> Operation:
        return self._run("getxattr", path + XATTR_SUFFIX,
                         lambda: identify_contents(os.getxattr(path, XATTR_NAME)))

    def stat_path(self, path: str) -> Operation:
        def get_attributes() -> list[int | None]:
            status = os.lstat(path)
            size = status.st_size if stat.S_ISREG(status.st_mode) else None
            return [size, stat.S_IMODE(status.st_mode), status.st_nlink]

        return self._run("stat", path, get_attributes)

    def read_file(self, path: str, hard_link: str | None = None) -> Operation:
        """Opens `hard_link`, if given, which must be a permanent link to `path`."""
        return self._run("read", path,
                         lambda: identify_contents(read_all_bytes(hard_link or path)))

    def read_digest(self, path: str) -> Operation:
        return self._run("read", path, lambda: compute_digest(read_all_bytes(path)))

    def read_mapping(self, path: str) -> Operation:
        """`path` must name a file that is not empty, and whose contents never change."""
        def copy_contents() -> str:
            with (open(open_for_reading(path), "rb") as file,
                  map_file(file.fileno(), is_writable=False) as mapping):
                copy_memory(mapping, contents := bytearray(len(mapping)))
            return identify_contents(bytes(contents))

        return self._run("read", path, copy_contents)

    def read_link(self, path: str) -> Operation:
        return self._run("read", path, lambda: os.readlink(path))

    def read_log(self, path: str) -> Operation:
        return self._run("read_log", path, lambda: split_log(read_without_stat(path)))

    def count_zeros(self, path: str) -> Operation:
        return self._run("count_zeros", path, lambda: read_without_stat(path).count(0))

    def list_directory(self, path: str) -> Operation:
        return self._run("list", path, lambda: os.listdir(path))

    def open_file(self, path: str) -> tuple[int, str] | None:
        """Returns a descriptor and the version that its header names, or None on an error."""
        descriptors = []

        def read_header() -> str | None:
            descriptors.append(open_for_reading(path))
            return parse_version(os.read(descriptors[0], MIN_SIZE))

        operation = self._run("read", path, read_header)
        if operation.result is not None:
            return descriptors[0], operation.result
        for descriptor in descriptors:
            os.close(descriptor)
        return None

    def read_open_file(self, path: str, descriptor: int, version: str, open_time: float) -> None:
        """Reads all of `descriptor`, bypassing the pages that the kernel has, and closes it."""
        def read_contents() -> str:
            with open(descriptor, "rb") as file:
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                file.seek(0)
                return identify_contents(file.read())

        self._run("read_open", path, read_contents, version=version, open_time=open_time)
