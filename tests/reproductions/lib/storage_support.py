"""Clusters, disk faults and timeouts for the storage scripts. The working directory is a checkout.
"""

import contextlib
import errno
import hashlib
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from harness import DISKLESS_CONTROLLERS, KIB, MIB  # noqa: F401
from local_cluster import LocalCluster, poll_until, run_wutong, wait_until  # noqa: F401

PAGE_SIZE = 4096
# The first data page of a disk of 128 to 512 MiB: after two superblocks and the journal.
DATA_OFFSET = 2 * PAGE_SIZE + 16 * MIB
START_TIME = time.monotonic()


def print_step(*values):
    print(f"[{time.monotonic() - START_TIME:5.1f} s]", *values, flush=True)


def call_in_new_thread(timeout, function, *arguments):
    """Raises TimeoutError after `timeout` seconds. The call ends when its cluster stops."""
    outcome = {}

    def run_call():
        try:
            outcome["value"] = function(*arguments)
        except BaseException as error:
            outcome["error"] = error

    thread = threading.Thread(target=run_call, daemon=True)
    thread.start()
    thread.join(timeout)
    if thread.is_alive():
        raise TimeoutError(f"{function.__name__} has not returned after {timeout} s")
    if "error" in outcome:
        raise outcome["error"]
    return outcome["value"]


def make_contents(name, size):
    return hashlib.shake_128(name.encode()).digest(size)


def write_files(mount, prefix, count, size):
    """Returns the sizes by name."""
    sizes = {f"{prefix}{index}": size for index in range(count)}
    for name in sizes:
        (mount / name).write_bytes(make_contents(name, size))
    return sizes


def list_read_failures(mount, sizes):
    """Returns the errno name, or 'wrong contents', of each file that does not read correctly."""
    failures = {}
    for name, size in sizes.items():
        try:
            if (mount / name).read_bytes() != make_contents(name, size):
                failures[name] = "wrong contents"
        except OSError as error:
            failures[name] = errno.errorcode[error.errno]
    return failures


def get_file_info(path):
    return json.loads(run_wutong("info", "--json", path, timeout=20).stdout)


def list_replica_nodes(group):
    return [int(replica["node"].removeprefix("node")) for replica in group["replicas"]]


def find_offsets(disk_path, pattern, start=DATA_OFFSET):
    """Returns every offset of `pattern` on the disk from `start` on."""
    with open(disk_path, "rb") as disk:
        image, offsets = disk.read(), [start - 1]
    while (offset := image.find(pattern, offsets[-1] + 1)) >= 0:
        offsets.append(offset)
    return offsets[1:]


def overwrite_pages(disk_path, offset, size=PAGE_SIZE):
    """Fills `size` bytes with random data, from the page that contains `offset`."""
    descriptor = os.open(disk_path, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    with mmap.mmap(-1, size) as pages:
        pages.write(os.urandom(size))
        os.pwrite(descriptor, pages, offset // PAGE_SIZE * PAGE_SIZE)
    os.close(descriptor)


class StorageCluster(LocalCluster):
    # After a timeout, the scenario's thread may resume during the clean-up.
    is_closed = False

    def start(self, *settings):
        assert not self.is_closed
        return super().start(*settings)

    def start_node(self, index):
        assert not self.is_closed
        super().start_node(index)

    def launch_nodes(self, *indexes):
        assert not self.is_closed
        super().launch_nodes(*indexes)

    def get_disk_path(self, index):
        return self.get_data_directory(index) / "disk"

    def list_disks(self):
        return [disk for node in self.get_status()["nodes"] for disk in node["disks"]]

    def is_settled(self):
        """Whether health is ok and no replica is being copied."""
        status = self.get_status()
        health = status.get("data_health", status["health"])
        return health == "ok" and status["resync"]["replica_count"] == 0

    def describe_status(self, index=0):
        status = self.get_status(index)
        disks = [
            f"{disk['node']}={disk['state']}/"
            f"{100 * (disk['used_bytes'] or 0) // max(disk['capacity_bytes'], 1)}%/"
            f"{disk['incomplete_replica_count']} of {disk['replica_count']} incomplete"
            for node in status.get("nodes", [])
            for disk in node["disks"]
        ]
        warnings = sorted({warning["code"] for warning in status["warnings"]})
        return f"health={status['health']} warnings={warnings} " + ", ".join(disks)


class FaultyDisk:
    """A disk in memory; storage_faulty_disk.c lists its commands."""

    def __init__(self, program, path, size, uses_loop_device):
        path.touch()
        self.path, self.loop_device = str(path), None
        self.process = subprocess.Popen(
            [program, path, str(size)], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.send_command("count")
        if uses_loop_device:
            self.path = self.loop_device = subprocess.check_output(
                ["losetup", "--find", "--show", "--direct-io=on", path], text=True
            ).strip()

    def send_command(self, *words):
        """Returns the number of failed reads, and of remaining bad pages."""
        print(*words, file=self.process.stdin, flush=True)
        return tuple(map(int, self.process.stdout.readline().split()))

    def remove_faults(self):
        for command in ("hang", "delay", "fail", "rate"):
            self.send_command(command)

    def close_disk(self):
        self.remove_faults()
        if self.loop_device:
            subprocess.run(["losetup", "--detach", self.loop_device], timeout=30)
        self.process.stdin.close()
        self.process.wait(30)


class Environment(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self.is_control = "--control" in sys.argv[1:]
        self.directory = Path(tempfile.mkdtemp(prefix="storage-", dir="/var/tmp"))
        self.callback(shutil.rmtree, self.directory, ignore_errors=True)
        self.disks, self.clusters = [], []
        self.callback(self.stop_processes)

    def stop_processes(self):
        for cluster in self.clusters:
            cluster.is_closed = True
        for disk in self.disks:
            disk.remove_faults()
        for cluster in self.clusters:
            if "--logs" in sys.argv[1:]:
                cluster.print_logs(15)
            run_wutong("local", "down", cluster.directory, check=False)
        for disk in self.disks:
            disk.close_disk()

    def start_cluster(self, node_count, disk_size="256M", settings=None):
        cluster = StorageCluster(
            self.directory / f"cluster{len(self.clusters)}",
            node_count,
            disk_size,
            {"uses_busy_polling": False, **(settings or {})},
        )
        self.clusters.append(cluster)
        cluster.start()
        return cluster

    def create_faulty_disk(self, size, uses_loop_device=True):
        program = self.directory / "faulty_disk"
        if not program.exists():
            source = Path(__file__).with_name("storage_faulty_disk.c")
            subprocess.run(["cc", "-O2", "-pthread", "-o", program, source], check=True)
        path = self.directory / f"disk{len(self.disks)}"
        self.disks.append(FaultyDisk(program, path, size, uses_loop_device))
        return self.disks[-1]


def run_scenario(scenario, timeout=210):
    """`scenario` takes an Environment, and returns (is_promise_kept, expected, actual)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with Environment() as environment:
        try:
            is_promise_kept, expected, actual = call_in_new_thread(timeout, scenario, environment)
            exit_code = int(not is_promise_kept)
        except Exception as error:
            traceback.print_exc()
            exit_code, expected, actual = 2, "a complete setup", repr(error)
    print(f"expected {expected}, got {actual}", flush=True)
    os._exit(exit_code)


def list_index_pages(disk_path):
    """Returns (offset, level, block numbers) of each page that is or was a node of the index."""
    image, pages = Path(disk_path).read_bytes(), []
    for offset in range(DATA_OFFSET, len(image), PAGE_SIZE):
        level, row_count = struct.unpack_from("<II", image, offset)
        if level < 4 and 1 < row_count < 230:
            numbers = struct.unpack_from(f"<{row_count}Q", image, offset + 8)
            if list(numbers) == sorted(set(numbers)) and numbers[0] >> 48 == numbers[-1] >> 48:
                pages.append((offset, level, numbers))
    return pages
