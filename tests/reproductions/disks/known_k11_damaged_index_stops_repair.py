#!/usr/bin/python3
"""Fsck names the paths of lost blocks, and accept-loss leaves a clean file system.

Trigger: one bit is flipped in each copy of one index leaf, on both replicas.
Control: only the copies on one replica are damaged.
"""

import contextlib
import os
import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, run_wutong

JOURNAL_END = 16 * MIB


def flip_bits(disk_path, contents):
    """Flips a bit in each occurrence of `contents` after the journal. Returns their count."""
    count = 0
    with open(disk_path, "r+b") as disk:
        image, offset = disk.read(), JOURNAL_END
        while (offset := image.find(contents, offset + 1)) >= 0:
            count += os.pwrite(disk.fileno(), bytes([contents[0] ^ 1]), offset)
        os.fsync(disk.fileno())
    return count


def run_operator_command(*arguments):
    """Returns the exit status, or None after a timeout, and the last line of output."""
    try:
        result = run_wutong(*arguments, check=False, timeout=50)
    except subprocess.TimeoutExpired:
        return None, "no result within 50 s"
    return result.returncode, (result.stdout + result.stderr).strip().splitlines()[-1]


def check_repair(cluster):
    mount = cluster.mounts[0]
    (mount / "shot").mkdir()
    files = {f"shot/{number}": os.urandom(100) for number in range(600)}
    for name, contents in files.items():
        (mount / name).write_bytes(contents)
    cluster.stop()
    cluster.start()  # Opening a disk moves its journal into the index.
    cluster.stop()
    damaged_disk_count = 0
    for index in range(cluster.node_count):
        if not IS_CONTROL or damaged_disk_count == 0:
            disk_path = cluster.get_data_directory(index) / "disk"
            damaged_disk_count += flip_bits(disk_path, files["shot/300"]) > 0
    assert damaged_disk_count >= (1 if IS_CONTROL else 2), f"{damaged_disk_count=}"
    cluster.launch_nodes(0, 1, 2)
    with contextlib.suppress(AssertionError):
        cluster.wait_for_recovery(20)
    print(f"health: {cluster.get_status()['health']}")
    print(f"read: {Program(path=mount / 'shot/300').try_source('len(path.read_bytes())', 10)}")
    print(f"first fsck: {run_operator_command('fsck', mount)}")
    repair = run_operator_command("accept-loss", mount, "--delete-affected-files")
    check = run_operator_command("fsck", mount) if repair[0] == 0 else None
    return Verdict(
        bool(check) and check[0] == 0,
        "accept-loss and then fsck to exit with 0",
        f"accept-loss = {repair}, fsck = {check}",
    )


run_case(check_repair, disk_size="128M")
