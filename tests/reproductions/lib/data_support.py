"""Cluster set-up, timeouts and system calls for the reproductions that concern file contents."""

import ctypes
import json
import mmap
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE = 1, 2, 16
MS_SYNC = 4
WUTONG = Path("build/wutong").resolve()
IS_CONTROL = "--control" in sys.argv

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


def run_wutong(*arguments, timeout=60):
    return subprocess.run(
        [str(WUTONG), *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=timeout,
        start_new_session=True,
    )


class Cluster:
    def __init__(self, directory, node_count):
        self.directory = Path(directory)
        self.mounts = [self.directory / f"mnt/{index}" for index in range(node_count)]

    def get_pid(self, index):
        return int((self.directory / f"node/{index}/pid").read_text())

    def is_running(self, index):
        try:
            return Path(f"/proc/{self.get_pid(index)}/stat").read_text().split(") ")[1][0] != "Z"
        except (OSError, ValueError):
            return False

    def signal_node(self, index, number):
        os.kill(self.get_pid(index), number)

    def start_node(self, index):
        run_wutong("local", "start", self.directory, index).check_returncode()

    def read_log(self, index):
        return (self.directory / f"node/{index}/log").read_text(errors="replace")

    def run_query(self, command, path):
        return json.loads(run_wutong(command, path, "--json").stdout)


def run_case(case, node_count, *options, timeout=150, is_timeout_a_bug=False):
    """Runs `case(cluster)`, which returns (has_bug, message), in a process group, and exits."""
    directory = Path(tempfile.mkdtemp(prefix="repro-data-", dir="/var/tmp"))
    directory.chmod(0o755)
    cluster = Cluster(directory / "cluster", node_count)
    exit_status, message, pid = 2, "expected a running cluster, got none", None
    try:
        result = run_wutong(
            "local",
            "up",
            cluster.directory,
            "--nodes",
            node_count,
            "--set",
            "disk_prewrite_size=0",
            *options,
        )
        if result.returncode == 0:
            receiver, sender = multiprocessing.Pipe(duplex=False)
            if (pid := os.fork()) == 0:
                try:
                    os.setpgrp()
                    has_bug, text = case(cluster)
                    sender.send((int(has_bug), text))
                except BaseException as error:
                    traceback.print_exc()
                    sender.send((2, f"expected the set-up to succeed, got {error!r}"))
                finally:
                    sys.stdout.flush()
                    os._exit(0)
            sender.close()
            if receiver.poll(timeout):
                exit_status, message = receiver.recv()
            else:
                exit_status = 1 if is_timeout_a_bug else 2
                message = f"expected a result within {timeout} s, got none"
        else:
            message += f": {result.stderr.strip()[-200:]}"
    except (EOFError, subprocess.TimeoutExpired) as error:
        message = f"expected a result, got {error!r}"
    finally:
        if pid:
            time.sleep(0.05)
            try:
                os.killpg(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
        for index in range(node_count):
            if cluster.is_running(index):
                cluster.signal_node(index, signal.SIGCONT)
        run_wutong("local", "down", cluster.directory)
        if str(directory) not in Path("/proc/mounts").read_text():
            shutil.rmtree(directory, ignore_errors=True)
    print(message, flush=True)
    sys.exit(exit_status)
