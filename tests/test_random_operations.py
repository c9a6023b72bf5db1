"""Applies one seeded sequence of system calls to a local directory and, each through a random
mount, to the cluster. Every result must be equal. Descriptors stay open between the calls."""

import contextlib
import errno
import mmap
import os
import random
import stat
import zlib

import pytest

from posix_support import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, MIB, allocate_range,
                           rename_with_flags, select_size)

DESCRIPTOR_SLOT_COUNT = 6
FALLOC_FL_ZERO_RANGE = 16


class Target:
    """A directory, with one path per mount, and its open descriptors."""

    def __init__(self, roots):
        self.roots = roots
        self.descriptors = {}

    def close_slot(self, slot):
        if slot in self.descriptors:
            os.close(self.descriptors.pop(slot))


def describe_status(status):
    if stat.S_ISDIR(status.st_mode):
        return status.st_mode
    return status.st_mode, status.st_size, status.st_nlink


def describe_tree(root):
    """Maps each path to its status, attributes, contents, and the first path with its inode."""
    description, first_paths = {}, {}
    for path in sorted(root.rglob("*")):
        status, name = path.lstat(), str(path.relative_to(root))
        contents = (os.readlink(path) if stat.S_ISLNK(status.st_mode) else
                    zlib.crc32(path.read_bytes()) if stat.S_ISREG(status.st_mode) else None)
        attributes = {key: os.getxattr(path, key, follow_symlinks=False)
                      for key in os.listxattr(path, follow_symlinks=False)}
        description[name] = (describe_status(status), attributes, contents,
                             first_paths.setdefault(status.st_ino, name))
    return description


def generate_operation(generator, target):
    """Returns a description and a call. The random choices do not depend on `target`."""
    def choose_name():
        parents = [generator.choice("de") for _ in range(generator.choice([0, 0, 0, 1, 1, 2]))]
        return "/".join(parents + [generator.choice("abcabcde")])

    def choose_size():
        return generator.randrange(generator.choice([100, 9000, 70_000, 1200_000]))

    mount_index, slot = generator.randrange(60), generator.randrange(DESCRIPTOR_SLOT_COUNT)
    root = target.roots[mount_index % len(target.roots)]
    name, other_name = choose_name(), choose_name()
    path, other_path = root / name, root / other_name
    offset, size = choose_size() + generator.choice([0, 0, 0, MIB]), 1 + choose_size()
    data = generator.randbytes(min(size, 997)) * (size // 997 + 1)
    variant = generator.randrange(1200)
    descriptor = target.descriptors.get(slot, -1)

    def open_slot():
        target.close_slot(slot)
        flags = [os.O_CREAT | os.O_RDWR, os.O_CREAT | os.O_WRONLY | os.O_TRUNC, os.O_RDWR,
                 os.O_CREAT | os.O_RDWR | os.O_APPEND, os.O_CREAT | os.O_EXCL | os.O_RDWR]
        target.descriptors[slot] = os.open(path, flags[variant % len(flags)])

    def store_through_mapping():
        with open(path, "r+b") as file:
            if os.fstat(file.fileno()).st_size > offset:
                with mmap.mmap(file.fileno(), 0) as mapping:
                    count = min(len(data), len(mapping) - offset)
                    mapping[offset:offset + count] = data[:count]

    def copy_range():
        with open(path, "rb") as source, open(other_path, "r+b") as copy:
            if not os.path.sameopenfile(source.fileno(), copy.fileno()):
                os.copy_file_range(source.fileno(), copy.fileno(), size, variant, offset)

    def set_and_get_time():
        os.utime(path, ns=(offset, size))
        return (target.roots[variant % len(target.roots)] / name).stat().st_mtime_ns

    allocation_modes = [0, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, FALLOC_FL_ZERO_RANGE]
    operations = {
        "open": (6, open_slot),
        "write": (10, lambda: os.pwrite(descriptor, data, offset)),
        "read": (10, lambda: zlib.crc32(os.pread(descriptor, size, offset))),
        "fstat": (3, lambda: describe_status(os.fstat(descriptor))),
        "ftruncate": (2, lambda: os.ftruncate(descriptor, offset)),
        "fallocate": (2, lambda: allocate_range(descriptor, allocation_modes[variant % 3], offset,
                                                size)),
        "write_file": (3, lambda: path.write_bytes(data)),
        "read_file": (5, lambda: zlib.crc32(path.read_bytes())),
        "mmap": (2, store_through_mapping),
        "copy_file_range": (2, copy_range),
        "truncate": (1, lambda: os.truncate(path, offset)),
        "lstat": (4, lambda: describe_status(path.lstat())),
        "utime": (1, set_and_get_time),
        "chmod": (1, lambda: path.chmod(0o700 | variant % 0o100)),
        "setxattr": (1, lambda: os.setxattr(path, f"user.{variant % 2}", data[:200], variant % 3)),
        "listdir": (2, lambda: sorted(os.listdir(path.parent))),
        "mkdir": (4, lambda: (path.parent / "de"[variant % 2]).mkdir()),
        "rmdir": (2, path.rmdir),
        "unlink": (3, path.unlink),
        "link": (2, lambda: os.link(path, other_path, follow_symlinks=False)),
        "symlink": (1, lambda: path.symlink_to(other_name)),
        "rename": (4, lambda: rename_with_flags(path, other_path, [0, 0, 1, 2][variant % 4])),
    }
    [kind] = generator.choices(list(operations), [weight for weight, _ in operations.values()])
    return f"{kind} {root=} {name=} {other_name=} {slot=} {offset=} {size=}", operations[kind][1]


def compare_targets(seed, step_count, reference, subject):
    generators = random.Random(seed), random.Random(seed)
    with contextlib.ExitStack() as stack:
        for target in (reference, subject):
            for slot in range(DESCRIPTOR_SLOT_COUNT):
                stack.callback(target.close_slot, slot)
        for step in range(step_count):
            results = []
            for generator, target in zip(generators, (reference, subject)):
                description, call = generate_operation(generator, target)
                try:
                    results.append(call())
                except OSError as error:
                    results.append(errno.errorcode[error.errno])
            assert results[1] == results[0], f"{seed=} {step=}: {description}"
    for root in subject.roots:
        assert describe_tree(root) == describe_tree(reference.roots[0]), f"{seed=}"


@pytest.mark.parametrize("seed", range(select_size(4, 40)))
def test_mounts_agree_with_local_file_system(directories, local_directory, seed):
    compare_targets(seed, select_size(3000, 10_000), Target([local_directory]), Target(directories))


def test_comparison_detects_one_changed_byte(local_directory):
    reference, subject = (Target([local_directory / name]) for name in ("reference", "subject"))
    for target, contents in ((reference, "0"), (subject, "1")):
        target.roots[0].mkdir()
        (target.roots[0] / "unused").write_text(contents)
    with pytest.raises(AssertionError, match="seed=1"):
        compare_targets(1, 200, reference, subject)
