"""Old, empty and damaged disks on real processes."""

import os
import shutil

import pytest

from local_cluster import publish_files, run_wutong, verify_files, wait_until
from posix_support import MIB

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
    files = publish_files(cluster.mounts[STORAGE_NODE], "kept")
    deleted_files = publish_files(cluster.mounts[STORAGE_NODE], "deleted")
    if disk_state == "old":
        cluster.kill_nodes(STORAGE_NODE)
        cluster.back_up_node(STORAGE_NODE)
        cluster.start()
    files |= publish_files(cluster.mounts[STORAGE_NODE], "later")
    cluster.kill_nodes(STORAGE_NODE)
    for name in deleted_files:
        (cluster.mounts[0] / name).unlink()
    files |= publish_files(cluster.mounts[0], "degraded")
    if disk_state != "current":
        shutil.rmtree(cluster.get_data_directory(STORAGE_NODE))
    if disk_state == "old":
        cluster.restore_node(STORAGE_NODE)

    cluster.start()
    assert sorted(os.listdir(cluster.mounts[STORAGE_NODE])) == sorted(files)
    verify_files(cluster.mounts[STORAGE_NODE], files)
    cluster.check_file_system()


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
    cluster.check_file_system()


def test_files_closed_while_degraded_survive_loss_of_their_writer(create_cluster):
    cluster = create_cluster(5)
    cluster.kill_nodes(4)
    files = publish_files(cluster.mounts[STORAGE_NODE], "during-fence")
    cluster.wait_for_node_state(4, "down")
    files |= publish_files(cluster.mounts[STORAGE_NODE], "degraded", range(MIB, MIB + 32))
    cluster.erase_nodes(STORAGE_NODE)
    cluster.launch_nodes(4)
    verify_files(cluster.mounts[0], files)
    cluster.start()
    assert sorted(os.listdir(cluster.mounts[4])) == sorted(files)
    cluster.check_file_system()


def test_merge_waits_for_the_only_current_copy(create_cluster):
    cluster = create_cluster(5)
    deleted_files = publish_files(cluster.mounts[STORAGE_NODE], "deleted", range(MIB, MIB + 16))
    cluster.stop_node(STORAGE_NODE)
    cluster.back_up_node(STORAGE_NODE)
    cluster.start()
    for name in deleted_files:
        (cluster.mounts[0] / name).unlink()
    files = publish_files(cluster.mounts[STORAGE_NODE], "recent", range(MIB, MIB + 16))
    cluster.kill_nodes(4, STORAGE_NODE)
    shutil.rmtree(cluster.get_data_directory(STORAGE_NODE))
    cluster.restore_node(STORAGE_NODE)
    cluster.launch_nodes(STORAGE_NODE)
    wait_until(lambda: "lost groups: []" not in
               run_wutong("accept-loss", cluster.mounts[0], "--dry-run").stdout)
    cluster.wait_for_node_state(STORAGE_NODE, "up")
    assert "lost groups: []" not in run_wutong("accept-loss", cluster.mounts[0], "--dry-run").stdout

    cluster.start()
    assert sorted(os.listdir(cluster.mounts[STORAGE_NODE])) == sorted(files)
    verify_files(cluster.mounts[STORAGE_NODE], files)
    cluster.check_file_system()


def get_copied_bytes(cluster, index):
    return cluster.get_metrics(index).get("resync_copied_bytes_total", 0)


@pytest.mark.parametrize("role", ["source", "target"])
def test_backfill_resumes_after_a_second_failure(create_cluster, role):
    cluster = create_cluster(5, settings={"backfill_delay_seconds": 1, "0:has_disk": False,
                                          "1:has_disk": False})
    # Node 2 is lost, and nodes 3 and 4 copy its groups from each other.
    files = {}
    for index in (2, 3, 4):
        files |= publish_files(cluster.mounts[index], f"asset{index}",
                               range(16 * MIB, 16 * MIB + 16))
    for name in publish_files(cluster.mounts[2], "deleted"):
        (cluster.mounts[0] / name).unlink()
    total_bytes = sum(map(len, files.values()))
    wait_until(lambda: sum(cluster.get_node(index)["used_bytes"] for index in (2, 3, 4))
               >= 2 * total_bytes)
    missing_bytes = total_bytes - cluster.get_node(3)["used_bytes"]
    cluster.erase_nodes(2)
    failed_index = 3 if role == "target" else 4
    wait_until(lambda: get_copied_bytes(cluster, 3) > 64 * MIB, interval=0)
    cluster.kill_nodes(failed_index)
    cluster.start_node(failed_index)
    wait_until(lambda: (status := cluster.get_status())["degraded_group_count"] == 0
               and status["unavailable_groups"] == [])
    # No byte is copied twice.
    assert get_copied_bytes(cluster, 3) < missing_bytes + (-16 if role == "target" else 32) * MIB
    cluster.remove_node(2)
    assert sorted(os.listdir(cluster.mounts[1])) == sorted(files)
    verify_files(cluster.mounts[1], files)
    cluster.check_file_system()


def test_loss_of_another_disk_during_resync_of_three_replicas(create_cluster):
    cluster = create_cluster(5, settings={"replica_count": 3})
    files = publish_files(cluster.mounts[4], "asset", range(16 * MIB, 16 * MIB + 16))
    cluster.erase_nodes(4)
    cluster.launch_nodes(4)
    wait_until(lambda: get_copied_bytes(cluster, 4) > 0, interval=0)
    cluster.erase_nodes(3)
    cluster.start()
    verify_files(cluster.mounts[3], files)
    cluster.check_file_system()
