"""System calls and commands for the tests on real mounts."""

import ctypes
import functools
import multiprocessing
import os
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

AT_FDCWD = -100
FALLOC_FL_KEEP_SIZE = 1
FALLOC_FL_PUNCH_HOLE = 2
KIB = 1 << 10
MIB = 1 << 20
NOBODY = 65534  # A user id and a group id.
libc = ctypes.CDLL(None, use_errno=True)
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


def requires_release(program):
    return pytest.mark.skipif(not program.exists(), reason="scripts/build-releases.sh builds it")


def select_size(default_size, full_size):
    """Returns `full_size` if the environment has WUTONG_FULL_SIZE=1."""
    return full_size if os.environ.get("WUTONG_FULL_SIZE") == "1" else default_size


def run_in_parallel(function, *argument_lists):
    """Like map(), with one thread per call. Raises the first call's exception."""
    with ThreadPoolExecutor(len(argument_lists[0])) as executor:
        return list(executor.map(function, *argument_lists))


def run_in_processes(functions):
    """Threads would rarely be in the kernel together. Returns the exit codes."""
    processes = [multiprocessing.Process(target=function) for function in functions]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return [process.exitcode for process in processes]


def repeat_in_processes(functions, seconds):
    """Repeats each function for `seconds`, or until one raises. Returns the exit codes."""
    deadline = multiprocessing.RawValue("d", time.monotonic() + seconds)

    def repeat_function(function):
        try:
            while time.monotonic() < deadline.value:
                function()
        finally:
            deadline.value = 0

    return run_in_processes([functools.partial(repeat_function, function)
                             for function in functions])


def run_command(*arguments, timeout=600, **options):
    """Returns the standard output of a command that must succeed."""
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True,
                            errors="replace", timeout=timeout, **options)
    assert result.returncode == 0, f"{arguments}: {result.stdout[-4000:]}{result.stderr[-4000:]}"
    return result.stdout


def run_as_user(uid, *arguments, groups=()):
    """Runs a command with `uid` as its user id and group id. Returns the CompletedProcess."""
    return subprocess.run(arguments, user=uid, group=uid, extra_groups=groups, cwd="/",
                          capture_output=True, text=True, timeout=60)


def encode_acl(*entries):
    """Each entry is (tag, permissions, id)."""
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def get_errno(function, *arguments, **options):
    """Returns 0 if the call succeeds."""
    try:
        function(*arguments, **options)
    except OSError as error:
        return error.errno
    return 0


def write_without_closing(path, contents):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    assert os.write(descriptor, contents) == len(contents)
    return descriptor


def call_libc(name, *arguments):
    if getattr(libc, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), name)


def rename_with_flags(source, target, flags):
    call_libc("renameat2", AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags)


def allocate_range(descriptor, mode, offset, size):
    call_libc("fallocate", descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(size))


def cache_name(path):
    """Looks `path` up often enough for the kernel to cache it. Returns whether it exists."""
    return [path.exists() for _ in range(5)][-1]
