"""Scenarios with many mounts, many files or a full volume. WUTONG_FULL_SIZE=1 enlarges them."""

import errno
import hashlib
import os
import re
import subprocess
import threading
import time
from pathlib import Path

import pytest

from local_cluster import run_wutong, wait_until
from posix_support import MIB, get_errno, run_command, run_in_parallel, select_size

# What the logs, the root's stripes and the tombstones of an empty file system may take.
EMPTY_USAGE_TOLERANCE_BYTES = 8 * MIB


def create_large_cluster(create_cluster, node_count):
    return create_cluster(node_count, disk_size="256M", settings={"memory_budget": "64M"})


def create_empty_files(directories, file_count):
    """Creates `file_count` files in one directory, with four threads per path to it."""
    def create_share(directory, first_index):
        for index in range(first_index, file_count, thread_count):
            os.close(os.open(f"{directory}/{index}", os.O_CREAT | os.O_WRONLY | os.O_EXCL))

    thread_count = 4 * len(directories)
    run_in_parallel(create_share, directories * 4, range(thread_count))


def remove_entries(directories):
    """Empties one directory, with one `rm` per path to it."""
    names = os.listdir(directories[0])
    run_in_parallel(
        lambda index: run_command("xargs", "rm", "-r", cwd=directories[index], timeout=3600,
                                  input="\n".join(names[index::len(directories)])),
        range(len(directories)))


def wait_for_free_space(cluster, initial_used_bytes):
    wait_until(lambda: cluster.get_status()["used_bytes"] <=
               initial_used_bytes + EMPTY_USAGE_TOLERANCE_BYTES, timeout=select_size(120, 1200))
    run_wutong("fsck", cluster.mounts[0])


def fill_volume(directory):
    """Writes until ENOSPC, which `write` and not `close` must report."""
    with open(directory / "filler", "wb", buffering=0) as file:
        while (result := get_errno(file.write, bytes(MIB))) == 0:
            # A node learns of disk usage with a delay, in which the last 4% must not be used up.
            status = os.statvfs(directory)
            if status.f_bavail * status.f_frsize < select_size(48, 300) * MIB:
                time.sleep(select_size(0.25, 0.02))
            else:
                time.sleep(select_size(0.04, 0.005))
    assert result == errno.ENOSPC


def test_05_racing_mkdir_succeeds_and_one_exclusive_create_wins(create_cluster):
    cluster = create_large_cluster(create_cluster, select_size(12, 400))
    barrier = threading.Barrier(cluster.node_count, timeout=120)

    def claim_frame(mount, shot):
        barrier.wait()
        run_command("mkdir", "-p", mount / shot / "render/beauty")
        barrier.wait()
        return get_errno((mount / shot / "render/beauty/frame").touch, exist_ok=False)

    for shot in range(5):
        results = run_in_parallel(lambda mount: claim_frame(mount, str(shot)), cluster.mounts)
        assert sorted(results) == [0] + [errno.EEXIST] * (cluster.node_count - 1)


def test_10_fresh_mount_reads_every_file_of_many_writers(create_cluster):
    cluster = create_large_cluster(create_cluster, select_size(12, 128))
    reader, *writers = cluster.mounts

    def write_files(mount):
        names = []
        for index in range(100):
            contents = os.urandom(8 + index * 331)
            names.append(hashlib.sha1(contents).hexdigest())
            (mount / names[-1]).write_bytes(contents)
        return names

    expected_names = sorted(sum(run_in_parallel(write_files, writers), []))
    assert sorted(os.listdir(reader)) == expected_names
    assert [hashlib.sha1((reader / name).read_bytes()).hexdigest()
            for name in expected_names] == expected_names


@pytest.mark.parametrize("is_full", [False, True], ids=["free_volume", "full_volume"])
def test_18_mass_deletion_returns_space(create_cluster, is_full):
    # The kernel runs one create or unlink at a time in each directory of a mount.
    cluster = create_cluster(select_size(3, 8), disk_size=select_size("128M", "1G"))
    initial_used_bytes = cluster.get_status()["used_bytes"]
    start = time.monotonic()

    def print_progress(step):
        print(f"{step} after {time.monotonic() - start:.0f} s", flush=True)

    create_empty_files(cluster.mounts, select_size(5000, 2_000_000))
    print_progress("created")
    if is_full:
        fill_volume(cluster.mounts[0])
        print_progress("filled")
    remove_entries(cluster.mounts)
    print_progress("removed")
    assert os.listdir(cluster.mounts[1]) == []
    wait_for_free_space(cluster, initial_used_bytes)
    print_progress("freed")


def test_19_failed_creates_on_full_volume_leak_nothing(create_cluster):
    cluster = create_cluster(disk_size="128M")
    initial_used_bytes = cluster.get_status()["used_bytes"]
    fill_volume(cluster.mounts[0])
    operations = [Path.mkdir, lambda path: path.symlink_to("x" * 4000),
                  lambda path: path.write_bytes(bytes(100_000))]
    failure_count = index = 0
    while failure_count < 300:
        index += 1
        result = get_errno(operations[index % 3], cluster.mounts[index // 3 % 3] / str(index))
        assert result in (0, errno.ENOSPC)
        failure_count += result != 0
    remove_entries(cluster.mounts[:1])
    wait_for_free_space(cluster, initial_used_bytes)
    wait_until(lambda: get_errno((cluster.mounts[0] / "frame").write_bytes, bytes(MIB)) == 0)


def test_23_reads_continue_while_large_tree_is_deleted(cluster):
    writer, reader, _ = cluster.mounts
    contents = os.urandom(MIB)
    (writer / "texture").write_bytes(contents)
    initial_used_bytes = cluster.get_status()["used_bytes"]
    for index in range(select_size(4, 50)):
        (writer / f"tree/{index}").mkdir(parents=True)
        (writer / f"tree/{index}/cache").write_bytes(bytes(16 * MIB))
        create_empty_files([writer / f"tree/{index}"], 1000)
    remover = subprocess.Popen(["rm", "-r", writer / "tree"])
    latencies = []
    while remover.poll() is None:
        start = time.monotonic()
        with open(reader / "texture", "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert file.read() == contents
        latencies.append(time.monotonic() - start)
    print(f"{len(latencies)} reads of 1 MiB; the slowest took {max(latencies):.3f} s")
    assert remover.returncode == 0
    wait_for_free_space(cluster, initial_used_bytes)


def test_26_memory_levels_off_under_churn(create_cluster):
    budget_bytes = 64 * MIB
    cluster = create_cluster(settings={"memory_budget": "64M"})
    mount = cluster.mounts[0]
    usages = []
    for round_index in range(select_size(6, 400)):
        start = time.monotonic()
        directories = [mount / f"{round_index}.{index}" for index in range(4)]
        for directory in directories:
            directory.mkdir()
        run_in_parallel(lambda directory: create_empty_files([directory], 1250), directories)
        run_command("ls", "-l", *directories)
        run_in_parallel(lambda directory: run_command("rm", "-r", directory), directories[1:])
        status = Path(f"/proc/{cluster.get_pid(0)}/status").read_text()
        usages.append(int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10)
        print(f"round {round_index}: {usages[-1] // MIB} MiB, {time.monotonic() - start:.1f} s")
    assert max(usages) < 2 * budget_bytes
