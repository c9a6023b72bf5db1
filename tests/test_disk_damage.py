"""Damaged indexes, lost and full system disks, and file modes, on real processes."""

import errno
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import publish_files, run_wutong, verify_files, wait_until
from posix_support import MIB

STORAGE_NODE = 3  # The first three nodes are controllers too.
SMALL_SIZES = range(40, 340)  # The index holds the contents of these files.


def flip_bits(disk_path, contents, max_count=None):
    """Flips a bit in the first `max_count` occurrences of `contents` after the journal."""
    with open(disk_path, "r+b") as disk:
        image, offsets = disk.read(), [16 * MIB]
        while (offset := image.find(contents, offsets[-1] + 1)) >= 0:
            offsets.append(offset)
        for offset in offsets[1:][:max_count]:
            os.pwrite(disk.fileno(), bytes([contents[0] ^ 1]), offset)
        os.fsync(disk.fileno())
    return len(offsets) > 1


@pytest.mark.parametrize("damaged_copy_count", [1, None], ids=["one copy", "every copy"])
def test_damaged_index_pages_are_repaired(create_cluster, damaged_copy_count):
    cluster = create_cluster(4, disk_size="128M")
    files = publish_files(cluster.mounts[STORAGE_NODE], "small", SMALL_SIZES)
    cluster.stop()
    cluster.start()  # Opening a store moves its journal into the index.
    cluster.stop()
    disk_path = cluster.get_data_directory(STORAGE_NODE) / "disk"
    damaged_contents = list(files.values())[::50]
    assert any([flip_bits(disk_path, contents, damaged_copy_count)
                for contents in damaged_contents])

    cluster.start()
    for mount in cluster.mounts:
        verify_files(mount, files)
    assert cluster.get_metrics(STORAGE_NODE)["store_damaged_reads_total"] > 0
    cluster.check_file_system()
    assert cluster.get_status()["health"] == "ok"


def test_disks_survive_the_loss_of_their_system_disks(create_cluster):
    storage_nodes = (3, 4)
    cluster = create_cluster(5, disk_size="256M", settings={
        "disk_path": "disk", **{f"{index}:has_disk": False for index in range(3)}})
    files = publish_files(cluster.mounts[0], "small", SMALL_SIZES)
    files |= publish_files(cluster.mounts[0], "large", range(4 * MIB, 4 * MIB + 8))
    cluster.erase_nodes(*storage_nodes)

    cluster.start()
    verify_files(cluster.mounts[STORAGE_NODE], files)
    for index in storage_nodes:
        assert cluster.get_metrics(index).get("resync_copied_bytes_total", 0) < MIB
    cluster.check_file_system()


@pytest.fixture
def small_file_system(local_directory):
    if os.geteuid() != 0:
        pytest.skip("mounts a file system")
    image, mount_point = local_directory / "image", local_directory / "mount"
    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-m0", image, "160M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    yield mount_point
    subprocess.run(["umount", "--lazy", mount_point], check=True)


def fill_file_system(filler_path):
    with open(filler_path, "wb", buffering=0) as filler:
        for size in (MIB, 1024):
            with pytest.raises(OSError) as error:
                while True:
                    filler.write(bytes(size))
                    os.fsync(filler.fileno())
            assert error.value.errno == errno.ENOSPC


@pytest.mark.parametrize("is_disk_separate", [True, False])
def test_full_system_disk(small_file_system, create_cluster, is_disk_separate):
    settings = {f"{STORAGE_NODE}:data_directory": str(small_file_system / "data")}
    if is_disk_separate:
        settings["disk_path"] = "disk"
    cluster = create_cluster(4, disk_size="128M", settings=settings)
    mount = cluster.mounts[STORAGE_NODE]
    files = publish_files(mount, "before")
    fill_file_system(small_file_system / "filler")

    with ThreadPoolExecutor() as executor:
        publication = executor.submit(publish_files, mount, "during", range(MIB, MIB + 16))
        try:
            if is_disk_separate:
                checkpoint_count = cluster.get_metrics(STORAGE_NODE)["store_checkpoints_total"]
                publication.result(timeout=60)
                files |= publish_files(mount, "small", SMALL_SIZES)
                wait_until(lambda: cluster.get_metrics(STORAGE_NODE)["store_checkpoints_total"]
                           > checkpoint_count)
                assert cluster.get_status()["health"] == "ok"
            else:
                wait_until(lambda: "waits for free space" in cluster.read_log(STORAGE_NODE))
        finally:
            (small_file_system / "filler").unlink()
        files |= publication.result(timeout=60)
    cluster.wait_for_recovery()
    verify_files(cluster.mounts[0], files | publish_files(mount, "after"))
    cluster.check_file_system()


def test_existing_disk_file_becomes_private(create_cluster):
    cluster = create_cluster(4, disk_size="128M")
    cluster.stop_node(STORAGE_NODE)
    data_directory = cluster.get_data_directory(STORAGE_NODE)
    shutil.rmtree(data_directory)
    data_directory.mkdir(0o755)
    with open(data_directory / "disk", "wb") as disk:
        disk.truncate(128 * MIB)
        os.fchmod(disk.fileno(), 0o644)
    cluster.start()
    assert (data_directory / "disk").stat().st_mode & 0o777 == 0o600


def test_missing_disk_of_a_format_1_index_is_not_created(create_cluster):
    cluster = create_cluster(4, disk_size="128M")
    cluster.erase_nodes(STORAGE_NODE)
    data_directory = cluster.get_data_directory(STORAGE_NODE)
    (data_directory / "index").mkdir(parents=True)
    (data_directory / "index/CURRENT").touch()
    result = run_wutong("node", "run", "--config", cluster.get_config_path(STORAGE_NODE),
                        check=False, timeout=60)
    assert result.returncode != 0 and "attach the disk" in result.stderr
    assert not (data_directory / "disk").exists()
