"""Runs one case on a new local cluster, in a child process with a timeout."""

import ctypes
import errno
import multiprocessing
import os
import signal
import sys
import traceback
from pathlib import Path

import harness

IS_CONTROL = "--control" in sys.argv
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


def run_in_child(case, cluster, timeout):
    receiver, sender = multiprocessing.Pipe(duplex=False)
    sys.stdout.flush()
    if (pid := os.fork()) == 0:
        try:
            os.setpgrp()
            is_violated, message = case(cluster)
            sys.stdout.flush()
            sender.send((int(is_violated), message))
        except BaseException as error:
            traceback.print_exc()
            sender.send((2, f"expected the setup to succeed, got {error!r}"))
        finally:
            os._exit(0)
    try:
        if receiver.poll(timeout):
            return receiver.recv()
        return 2, f"expected a result within {timeout} s, got none"
    finally:
        os.killpg(pid, signal.SIGKILL)


def run_case(case, node_count=3, options=(), timeout=150):
    """`case(cluster)` returns whether the promise was violated, and the last line to print."""
    try:
        with harness.start_wutong(node_count, "--set", "disk_prewrite_size=0", *options) as cluster:
            exit_code, message = run_in_child(case, cluster, timeout)
    except SystemExit as error:
        exit_code, message = 2, f"expected the cluster to start and stop, got {error}"
    print(message)
    sys.exit(exit_code)
