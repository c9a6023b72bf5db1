"""Damages disk files by content, and runs fsck."""

import json
import mmap
import os

from known_support import run_wutong


def flip_bits(disk_path, contents):
    """Flips a bit in each occurrence of `contents` in the disk file. Returns their count."""
    offsets = []
    with open(disk_path, "r+b") as disk:
        with mmap.mmap(disk.fileno(), 0, prot=mmap.PROT_READ) as image:
            offset = -1
            while (offset := image.find(contents, offset + 1)) >= 0:
                offsets.append(offset)
        for offset in offsets:
            os.pwrite(disk.fileno(), bytes([contents[0] ^ 1]), offset)
        os.fsync(disk.fileno())
        os.posix_fadvise(disk.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return len(offsets)


def damage_all_replicas(cluster, contents):
    counts = [
        flip_bits(cluster.get_data_directory(index) / "disk", contents)
        for index in range(cluster.node_count)
    ]
    assert sum(count > 0 for count in counts) >= 2, f"expected copies on two disks, got {counts=}"


def run_fsck(mount_point, *options):
    """Returns the exit status and the findings; the latter are None if fsck printed no report."""
    result = run_wutong("fsck", mount_point, "--json", *options, check=False, timeout=60)
    return result.returncode, json.loads(result.stdout)["findings"] if result.stdout else None
