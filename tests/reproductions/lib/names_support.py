"""System calls for the cases that concern names and mounts."""

import ctypes
import errno
import os
from pathlib import Path

from harness import IS_CONTROL, run_case  # noqa: F401

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
RENAME_EXCHANGE = 2
CLONE_NEWNS = 0x20000
CLONE_NEWUSER = 0x10000000
MS_BIND = 0x1000
MS_REC = 0x4000
MS_SLAVE = 0x80000


def call_libc(name, *arguments):
    arguments = [os.fsencode(item) if isinstance(item, (str, Path)) else item for item in arguments]
    if getattr(LIBC, name)(*arguments) < 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def exchange_names(first, second):
    call_libc("renameat2", AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE)


def enter_mount_namespace():
    """Later mounts of this process are private, and end when it exits."""
    call_libc("unshare", CLONE_NEWNS)
    call_libc("mount", None, "/", None, ctypes.c_ulong(MS_REC | MS_SLAVE), None)


def create_bind_mount(source, target):
    call_libc("mount", source, target, None, ctypes.c_ulong(MS_BIND), None)


def get_outcome(function, *arguments, **options):
    """Returns "ok", or the name of the errno."""
    try:
        function(*arguments, **options)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"
