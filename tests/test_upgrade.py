"""A cluster of a released format that was killed under load opens whole, also if the nodes are
killed while they migrate it. WUTONG_FULL_SIZE=1 also kills the forming cluster at every step."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_image import MANIFEST_NAME, generate_contents
from loaded_image import (LOADED_IMAGE_DIRECTORY, NODE_COUNT, QUOTA_FILE_LIMIT, SNAPSHOT_NAME,
                          SPARSE_OFFSETS, SPARSE_PIECE_SIZE)
from local_cluster import WUTONG, LocalCluster, publish_files, run_wutong, verify_files, wait_until
from network_namespace import NetworkNamespace
from posix_support import select_size

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creates a network namespace")

# The system calls by which a node changes what it stores. Those of its disk go through io_uring.
STORING_CALLS = ("io_uring_enter", "fsync,fdatasync", "rename,renameat,renameat2",
                 "unlink,unlinkat,rmdir")


class ImageCluster(LocalCluster):
    """The image has fixed addresses, so it runs in a network namespace of its own."""

    def __init__(self, directory, image_name):
        super().__init__(directory, NODE_COUNT)
        directory.mkdir()
        subprocess.run(["tar", "--extract", "--no-same-owner", "--directory", directory,
                        "--file", LOADED_IMAGE_DIRECTORY / f"{image_name}.tar.xz"], check=True)
        self.manifest = json.loads((directory / MANIFEST_NAME).read_text())
        self.network = NetworkNamespace()
        self.network.configure_network("link set lo up")

    def start(self):
        self.network.run_command(WUTONG, "local", "up", self.directory)

    def close(self):
        self.print_logs()
        self.stop()
        self.network.close()
        shutil.rmtree(self.directory)

    def has_node_migrated(self, index):
        """The last step deletes the index of format 1."""
        return not any(self.get_data_directory(index).glob("index*"))

    def launch_traced_node(self, index, system_calls, call_number):
        """The node gets SIGKILL when a thread enters one of `system_calls` for that time."""
        with (self.get_node_directory(index) / "log").open("a") as log:
            return subprocess.Popen(
                ["nsenter", f"--net=/proc/{self.network.pid}/ns/net", "strace", "--follow-forks",
                 "--detach-on=execve", "--output=/dev/null", f"--trace={system_calls}",
                 f"--inject={system_calls}:signal=KILL:when={call_number}",
                 WUTONG, "node", "run", "--config", self.get_config_path(index)],
                stdout=log, stderr=log, start_new_session=True)

    def kill_node_during_start(self, index, system_calls, call_number):
        """Returns false if the node completed its migration without making that many calls."""
        tracer = self.launch_traced_node(index, system_calls, call_number)
        try:
            wait_until(lambda: tracer.poll() is not None or self.has_node_migrated(index))
            assert tracer.returncode in (None, -signal.SIGKILL), self.read_log(index)
            return not self.has_node_migrated(index)
        finally:
            kill_process_group(tracer)


def kill_process_group(leader):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader.pid, signal.SIGKILL)
    leader.wait()


def list_inode_numbers(directory):
    """Returns st_ino by path, and checks that d_ino agrees."""
    numbers = {}
    for entry in os.scandir(directory):
        numbers[entry.name] = entry.stat().st_ino
        assert entry.inode() == numbers[entry.name], entry.path
        if entry.is_dir():
            numbers |= {f"{entry.name}/{path}": number
                        for path, number in list_inode_numbers(entry.path).items()}
    return numbers


def verify_image_files(mount, manifest):
    paths = {str(path.relative_to(mount)) for path in mount.glob("*/frame.*[0-9]")}
    assert set(manifest["published"]) - paths == set()
    assert set(manifest["removed"]) & paths == set()
    verify_files(mount, {path: generate_contents(os.path.basename(path), int(path.split(".")[-1]))
                         for path in paths})
    with (mount / "sparse").open("rb") as file:
        for offset in SPARSE_OFFSETS:
            assert os.pread(file.fileno(), 10 + SPARSE_PIECE_SIZE, offset - 10) == (
                bytes(10) + generate_contents("sparse", SPARSE_PIECE_SIZE, offset))


def start_and_verify(cluster):
    cluster.start()
    verify_image_files(cluster.mounts[3], cluster.manifest)
    cluster.check_file_system()


@pytest.fixture
def image_cluster(local_directory, request):
    image_name = getattr(request, "param", "format-1")
    with contextlib.closing(ImageCluster(local_directory / "cluster", image_name)) as cluster:
        yield cluster


@pytest.mark.parametrize("image_cluster", [f"format-{number}" for number in (1, 2, 3, 4)],
                         indirect=True)
def test_cluster_that_was_killed_under_load_opens_whole(image_cluster):
    start_and_verify(image_cluster)
    mounts = image_cluster.mounts
    assert sum(image_cluster.get_metrics(index).get("wal_replayed_records_total", 0)
               for index in range(NODE_COUNT)) > 0
    files = {}
    for index, mount in enumerate(mounts):
        files |= publish_files(mount, f"shared/new-{index}")
    numbers = list_inode_numbers(mounts[0])
    assert len(set(numbers.values())) == len(numbers)
    assert max(numbers.values()) < 1 << 53

    image_cluster.kill_nodes(*range(NODE_COUNT))
    start_and_verify(image_cluster)
    verify_files(mounts[2], files)
    assert list_inode_numbers(mounts[2]) == numbers
    (mounts[1] / "sparse").unlink()
    for directory in mounts[1].iterdir():
        shutil.rmtree(directory)
    image_cluster.check_file_system()


@pytest.mark.parametrize("image_cluster", ["format-4"], indirect=True)
def test_snapshot_and_quota_of_killed_cluster_are_whole(image_cluster):
    image_cluster.start()
    mount = image_cluster.mounts[0]

    def wait_for_quota_usage():
        def list_quotas():
            rows = json.loads(run_wutong("quota", "list", mount, "--json").stdout)
            return [(row["path"], row["max_file_count"], row["file_count"]) for row in rows]

        file_count = 1 + len(os.listdir(mount / "shared"))
        expected_row = str(mount / "shared"), QUOTA_FILE_LIMIT, file_count
        wait_until(lambda: list_quotas() == [expected_row], 120)

    wait_for_quota_usage()
    snapshot_manifest = image_cluster.manifest["snapshot"]
    assert set(snapshot_manifest["published"]) & set(image_cluster.manifest["removed"])
    for path in (mount / "shared").iterdir():
        path.unlink()
    wait_for_quota_usage()

    snapshot_directory = image_cluster.directory / "snapshots"
    snapshot_directory.mkdir()
    run_wutong("snapshot", "mount", mount, snapshot_directory)
    try:
        verify_image_files(snapshot_directory / SNAPSHOT_NAME, snapshot_manifest)
    finally:
        subprocess.run(["umount", "--lazy", snapshot_directory], check=True, timeout=60)
    run_wutong("snapshot", "delete", mount, SNAPSHOT_NAME)
    wait_until(lambda: not json.loads(run_wutong("snapshot", "list", mount, "--json").stdout), 120)
    image_cluster.check_file_system()


def test_migration_survives_a_kill_at_each_successive_step(image_cluster):
    """Each node is killed at one kind of call, one call later in each start."""
    def count_kills(index):
        return next(call_number - 1 for call_number in itertools.count(1)
                    if not image_cluster.kill_node_during_start(index, STORING_CALLS[index],
                                                                call_number))

    with ThreadPoolExecutor(NODE_COUNT) as executor:
        kill_counts = list(executor.map(count_kills, range(NODE_COUNT)))
    print(f"kills by system call: {dict(zip(STORING_CALLS, kill_counts))}")
    assert min(kill_counts) > 0
    start_and_verify(image_cluster)


@pytest.mark.parametrize("call_number", select_size((2, 5, 9), range(1, 25)))
def test_cluster_survives_a_kill_of_all_nodes_while_it_forms(image_cluster, call_number):
    """All nodes die when one of them has replaced that many files, such as its copy of the map."""
    tracers = [image_cluster.launch_traced_node(index, STORING_CALLS[2], call_number)
               for index in range(NODE_COUNT)]

    def is_cluster_ready():
        with contextlib.suppress(OSError, ValueError):
            return all(map(image_cluster.is_node_ready, range(NODE_COUNT)))
        return False

    try:
        wait_until(lambda: any(tracer.poll() for tracer in tracers) or is_cluster_ready(),
                   timeout=120, interval=0.005)
    finally:
        for tracer in tracers:
            kill_process_group(tracer)
    assert [tracer.returncode for tracer in tracers] == [-signal.SIGKILL] * NODE_COUNT
    start_and_verify(image_cluster)
