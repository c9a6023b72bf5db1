"""System calls, commands and processes for the tests on real mounts."""

import ctypes
import os
import select
import struct
import subprocess
import sys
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


def select_size(default_size, full_size):
    """Returns `full_size` if the environment has WUTONG_FULL_SIZE=1."""
    return full_size if os.environ.get("WUTONG_FULL_SIZE") == "1" else default_size


def run_in_parallel(function, *argument_lists):
    """Like map(), with one thread per call. Raises the first call's exception."""
    with ThreadPoolExecutor(len(argument_lists[0])) as executor:
        return list(executor.map(function, *argument_lists))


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


def call_libc(name, *arguments):
    if getattr(libc, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), name)


def rename_with_flags(source, target, flags):
    call_libc("renameat2", AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags)


def allocate_range(descriptor, mode, offset, size):
    call_libc("fallocate", descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(size))


class RemoteInterpreter:
    """A Python process with `file` open on `path`. It has its own locks, and can stall or die."""

    SOURCE = """
import errno, fcntl, os, signal, struct, sys
def raise_interrupted(*_):
    raise OSError(errno.EINTR, "interrupted")
signal.signal(signal.SIGUSR1, raise_interrupted)
path = sys.argv[1]
file = open(path, sys.argv[2], buffering=0)
print("ready", flush=True)
for line in sys.stdin:
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""

    def __init__(self, path, mode="r+b"):
        self.process = subprocess.Popen([sys.executable, "-c", self.SOURCE, path, mode],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self.read_result() == "ready"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait(60)

    def send_expression(self, expression):
        self.process.stdin.write(f"{expression}\n".encode())

    def read_result(self, timeout=60):
        """Returns the repr() of the value, the name of the errno, or None after `timeout`."""
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            return None
        return self.process.stdout.readline().decode().strip()

    def evaluate_expression(self, expression):
        self.send_expression(expression)
        return self.read_result()
