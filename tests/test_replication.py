"""Old, empty and damaged disks on real processes."""

import os
import shutil
import subprocess

import pytest

from local_cluster import publish_files, run_wutong, verify_files

STORAGE_NODE = 3  # The first three nodes are controllers too.


def flip_bits_of_copies(disk_path, prefix):
    """Flips a bit in every page that starts with `prefix`. Returns the number of such pages."""
    page_size, flipped_count = 4096, 0
    with open(disk_path, "r+b") as disk:
        while page := disk.read(page_size):
            if page.startswith(prefix):
                os.pwrite(disk.fileno(), bytes([page[100] ^ 1]), disk.tell() - page_size + 100)
                flipped_count += 1
    return flipped_count


@pytest.mark.parametrize("disk_state", ["current", "old", "empty"])
def test_returning_disk_loses_and_revives_nothing(create_cluster, disk_state):
    cluster = create_cluster(4)
    data_directory, old_copy = cluster.get_data_directory(STORAGE_NODE), cluster.directory / "old"
    files = publish_files(cluster.mounts[STORAGE_NODE], "kept")
    deleted_files = publish_files(cluster.mounts[STORAGE_NODE], "deleted")
    if disk_state == "old":
        cluster.kill_nodes(STORAGE_NODE)
        subprocess.run(["cp", "-a", "--sparse=always", data_directory, old_copy], check=True)
        cluster.start()
    files |= publish_files(cluster.mounts[STORAGE_NODE], "later")
    cluster.kill_nodes(STORAGE_NODE)
    for name in deleted_files:
        (cluster.mounts[0] / name).unlink()
    files |= publish_files(cluster.mounts[0], "degraded")
    if disk_state != "current":
        shutil.rmtree(data_directory)
    if disk_state == "old":
        old_copy.rename(data_directory)

    cluster.start()
    assert sorted(os.listdir(cluster.mounts[STORAGE_NODE])) == sorted(files)
    verify_files(cluster.mounts[STORAGE_NODE], files)
    run_wutong("fsck", cluster.mounts[0], "--data")


def test_flipped_bits_are_repaired_on_read(create_cluster):
    cluster = create_cluster(4, disk_size="256M")
    page = os.urandom(4096)
    files = {"frame": page * 1024}
    (cluster.mounts[STORAGE_NODE] / "frame").write_bytes(files["frame"])
    cluster.kill_nodes(STORAGE_NODE)
    cluster.start()  # Opening the store moves its journal into the index.
    cluster.kill_nodes(STORAGE_NODE)
    disk_path = cluster.get_data_directory(STORAGE_NODE) / "disk"
    assert flip_bits_of_copies(disk_path, page[:32]) >= 1024

    cluster.start()
    verify_files(cluster.mounts[STORAGE_NODE], files)
    assert cluster.get_metrics(STORAGE_NODE)["block_repairs_total"] > 0
    run_wutong("fsck", cluster.mounts[0], "--data")
