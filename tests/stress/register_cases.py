"""The kinds of state that P2 and P3 cover: contents, attributes and names."""

import errno
import fcntl
import mmap
import os
import shutil
import stat
import subprocess

from posix_support import MIB, NOBODY, encode_acl

from .registers import Register

SIZES = [4096, 4096, 24, 9000, 40_000, 8192, 4104]
MAX_SIZE = 65536  # The capacity of a pipe.
ACL_NAME = "system.posix_acl_access"


def make_contents(version):
    return b"%8d" % version * (SIZES[version % len(SIZES)] // 8)


def rewrite_file(path, version):
    path.write_bytes(make_contents(version))


def overwrite_file(path, version):
    """Keeps st_mtime, from which the kernel would otherwise detect the change."""
    with open(os.open(path, os.O_CREAT | os.O_WRONLY), "wb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.truncate(file.write(make_contents(version)))
        os.utime(file.fileno(), (1, 1))


def store_through_mapping(path, version):
    contents = make_contents(version)
    with open(path, "a+b") as file:
        file.truncate(len(contents))
        with mmap.mmap(file.fileno(), len(contents)) as mapping:
            mapping[:] = contents


def copy_from_sibling(path, version):
    rewrite_file(path.with_name("source"), version)
    with open(path.with_name("source"), "rb") as source, open(path, "wb") as target:
        while os.copy_file_range(source.fileno(), target.fileno(), MAX_SIZE):
            pass


def replace_with(create_file):
    def replace_file(path, version):
        create_file(path.with_name("temporary"), version)
        path.with_name("temporary").rename(path)

    return replace_file


def read_file(path):
    with open(path, "rb", buffering=0) as file:
        return file.read(MAX_SIZE)


def overwrite_tail(path, version):
    """Only above 1 MiB does a descriptor use the page cache while a peer changes the file."""
    with open(os.open(path, os.O_CREAT | os.O_WRONLY), "wb", buffering=0) as file:
        file.truncate(2 * MIB + os.pwrite(file.fileno(), make_contents(version), 2 * MIB))


def read_tail(path):
    with open(path, "rb", buffering=0) as file:
        return os.pread(file.fileno(), MAX_SIZE, 2 * MIB)


def seek_to_end(path):
    with open(path, "rb", buffering=0) as file:
        return file.seek(0, os.SEEK_END)


def read_with_lock(path):
    with open(path, "rb", buffering=0) as file:
        file.read(MAX_SIZE)  # Caches pages that the lock must invalidate.
        fcntl.flock(file, fcntl.LOCK_SH)
        return os.pread(file.fileno(), MAX_SIZE, 0)


def read_through_pipe(copy_to_pipe):
    def read_contents(path):
        read_end, write_end = os.pipe()
        with open(read_end, "rb") as pipe:
            with open(write_end, "wb"), open(path, "rb") as file:
                copy_to_pipe(file.fileno(), write_end)
            return pipe.read()

    return read_contents


def copy_from_mapping(source, target):
    """The kernel copies, so a concurrent truncation causes EFAULT instead of SIGBUS."""
    try:
        with mmap.mmap(source, 0, access=mmap.ACCESS_READ) as mapping:
            os.write(target, mapping)
    except ValueError:  # The file is empty.
        pass


def make_script(version):
    return b"#!/bin/cat\n%d" % version


def write_script(path, version):
    path.write_bytes(make_script(version))
    path.chmod(0o755)


def run_script(path):
    result = subprocess.run(path, capture_output=True)
    return "ESTALE" if os.strerror(errno.ESTALE).encode() in result.stderr else result.stdout


def make_attribute_register(set_value, get_value, make_value):
    def set_version(path, version):
        if version == 0:
            path.touch()
        set_value(path, make_value(version))

    return Register(set_version, get_value, make_value)


def make_acl(version):
    return encode_acl((1, 6, -1), (2, 4, NOBODY + version), (4, 4, -1), (16, 4, -1), (32, 4, -1))


def toggle_link(path, version):
    if version == 0:
        path.touch()
    elif version % 2:
        os.link(path, path.with_name("link"))
    else:
        path.with_name("link").unlink()


def make_existence_register(create_entry, remove_entry):
    return Register(lambda path, version: (remove_entry if version % 2 else create_entry)(path),
                    lambda path: bool(path.lstat()),
                    lambda version: "ENOENT" if version % 2 else True)


def make_listing_register(other_count):
    """Above 64 entries, a directory is striped."""
    other_names = {f"other{index}" for index in range(other_count)}

    def rename_entry(path, version):
        if version > 0:
            return (path / str(version - 1)).rename(path / str(version))
        path.mkdir()
        for name in [*other_names, "0"]:
            (path / name).touch()

    return Register(rename_entry, lambda path: sorted(os.listdir(path)),
                    lambda version: sorted({*other_names, str(version)}), is_atomic=False)


def replace_directory(path, version):
    if version > 0:
        path.rename(path.with_name("old"))
    path.mkdir()
    rewrite_file(path / "file", version)
    if version > 0:
        shutil.rmtree(path.with_name("old"))


read_mapping = read_through_pipe(copy_from_mapping)
REGISTERS = {
    "rewrite": Register(rewrite_file, read_file, make_contents, is_atomic=False),
    "overwrite": Register(overwrite_file, read_file, make_contents, is_atomic=False),
    "large_file": Register(overwrite_tail, read_tail, make_contents, is_atomic=False),
    "mapped_store": Register(store_through_mapping, read_file, make_contents, is_atomic=False),
    "copy_file_range": Register(copy_from_sibling, read_file, make_contents, is_atomic=False),
    "mapped_read": Register(overwrite_file, read_mapping, make_contents, is_atomic=False),
    "sendfile": Register(
        overwrite_file,
        read_through_pipe(lambda source, target: os.sendfile(target, source, 0, MAX_SIZE)),
        make_contents, is_atomic=False),
    "splice": Register(
        rewrite_file, read_through_pipe(lambda source, target: os.splice(source, target, MAX_SIZE)),
        make_contents, is_atomic=False),
    "locked_read": Register(overwrite_file, read_with_lock, make_contents, fence_error="EIO"),
    "replace": Register(replace_with(rewrite_file), read_file, make_contents, fence_error="ESTALE"),
    "execve": Register(replace_with(write_script), run_script, make_script, fence_error="ESTALE"),
    "symlink": Register(replace_with(lambda path, version: path.symlink_to(str(version))),
                        os.readlink, str),
    "size": make_attribute_register(os.truncate, os.path.getsize,
                                    lambda version: version * 997 % 50_000),
    "seek_end": make_attribute_register(os.truncate, seek_to_end,
                                        lambda version: version * 900_001 % (3 * MIB)),
    "mode": make_attribute_register(os.chmod, lambda path: stat.S_IMODE(path.stat().st_mode),
                                    lambda version: version % 0o1000),
    "mtime": make_attribute_register(lambda path, time: os.utime(path, (time, time)),
                                     os.path.getmtime, float),
    "xattr": make_attribute_register(lambda path, value: os.setxattr(path, "user.key", value),
                                     lambda path: os.getxattr(path, "user.key"),
                                     lambda version: b"%d" % version),
    "acl": make_attribute_register(lambda path, value: os.setxattr(path, ACL_NAME, value),
                                   lambda path: os.getxattr(path, ACL_NAME), make_acl),
    "link_count": Register(toggle_link, lambda path: path.stat().st_nlink,
                           lambda version: 1 + version % 2),
    "file_name": make_existence_register(lambda path: path.write_bytes(b""), os.unlink),
    "directory_name": make_existence_register(os.mkdir, os.rmdir),
    "small_listing": make_listing_register(3),
    "large_listing": make_listing_register(100),
    "parent_directory": Register(replace_directory, lambda path: read_file(path / "file"),
                                 make_contents, is_atomic=False),
}
