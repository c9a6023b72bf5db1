"""Growth, shrinkage, placement, and full or raw disks on real processes."""

import errno
import os
import shutil
import subprocess

import pytest

from background_load import PublishLoad
from local_cluster import publish_files, run_wutong, verify_files, wait_until
from posix_support import MIB, requires_root


def publish_from_each(cluster, prefix, indexes):
    files = {}
    for index in indexes:
        files |= publish_files(cluster.mounts[index], f"{prefix}{index}")
        files |= publish_files(cluster.mounts[index], f"{prefix}{index}", range(MIB, MIB + 16))
    return files


def test_node_is_added_drained_removed_and_replaced_under_load(create_cluster):
    cluster = create_cluster(5, settings={"4:has_disk": False})
    files = publish_from_each(cluster, "first", range(4))
    load = PublishLoad(cluster.mounts[:2])
    with load.run_publishers():
        cluster.stop_node(4)
        cluster.start("4:has_disk=true")
        wait_until(lambda: cluster.get_node(4)["replica_count"] > 16)
        files |= publish_from_each(cluster, "added", [4])

        run_wutong("node", "drain", "node3", cluster.mounts[0])
        refusal = run_wutong("node", "remove", "node3", cluster.mounts[0], check=False)
        assert refusal.returncode == 1 and "is running" in refusal.stderr
        wait_until(lambda: cluster.get_node(3)["replica_count"] == 0)
        wait_until(lambda: cluster.get_node(3)["used_bytes"] < MIB)
        cluster.stop_node(3)
        cluster.remove_node(3)
        assert cluster.get_status()["degraded_group_count"] == 0

        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start()
        wait_until(lambda: cluster.get_node(3)["replica_count"] > 16)
        cluster.wait_for_health()
    load.verify_files(cluster.mounts[3])
    cluster.check_file_system()
    cluster.kill_nodes(4)
    verify_files(cluster.mounts[3], files)


def test_loss_of_a_whole_rack_loses_nothing(create_cluster):
    racks = "abcabc"
    cluster = create_cluster(6, settings={f"{index}:failure_domain": f"rack-{rack}"
                                          for index, rack in enumerate(racks)})
    files = publish_from_each(cluster, "frame", range(6))
    cluster.kill_nodes(1, 4)
    verify_files(cluster.mounts[0], files)
    files |= publish_from_each(cluster, "degraded", [0, 2])
    verify_files(cluster.mounts[5], files)
    assert cluster.get_status()["unavailable_groups"] == []


def test_three_replicas_survive_two_lost_disks(create_cluster):
    cluster = create_cluster(5, settings={"replica_count": 3})
    files = publish_from_each(cluster, "frame", range(5))
    cluster.erase_nodes(3, 4)
    verify_files(cluster.mounts[0], files)
    cluster.start()
    verify_files(cluster.mounts[4], files)
    cluster.check_file_system()


def test_files_of_diskless_node_survive_it_and_one_storage_node(create_cluster):
    cluster = create_cluster(4, settings={"3:has_disk": False})
    files = publish_from_each(cluster, "frame", [3])
    assert cluster.get_node(3)["replica_count"] == 0
    cluster.erase_nodes(2, 3)
    verify_files(cluster.mounts[0], files)
    cluster.start()
    cluster.check_file_system()


@pytest.fixture
def loop_device(local_directory):
    with open(local_directory / "device", "wb") as backing_file:
        backing_file.truncate(512 * MIB)
    device = subprocess.check_output(["losetup", "--find", "--show", backing_file.name],
                                     text=True).strip()
    yield device
    subprocess.run(["losetup", "--detach", device], check=True)


@requires_root
def test_raw_device_keeps_its_replicas_across_a_crash(loop_device, create_cluster):
    cluster = create_cluster(3, settings={"2:disk_path": loop_device})
    files = publish_from_each(cluster, "frame", [2])
    assert not (cluster.get_data_directory(2) / "disk").exists()
    assert 400 * MIB < cluster.get_node(2)["capacity_bytes"] < 512 * MIB
    cluster.kill_nodes(2)
    cluster.start()
    assert cluster.get_metrics(2).get("resync_copied_bytes_total", 0) < MIB
    cluster.erase_nodes(0)
    verify_files(cluster.mounts[2], files)
    cluster.start()
    cluster.check_file_system()


def test_small_disk_spills_to_other_nodes(create_cluster):
    cluster = create_cluster(4, disk_size="1G", settings={"3:disk_size": "128M"})
    files = publish_files(cluster.mounts[3], "frame", range(8 * MIB, 8 * MIB + 48))
    verify_files(cluster.mounts[0], files)
    cluster.check_file_system()


def fill_file_system(mount):
    """Returns the contents that `write` has accepted. A failure of `close` raises."""
    files = {}
    while True:
        name, chunk, size = f"frame-{len(files)}", os.urandom(MIB), 0
        try:
            descriptor = os.open(mount / name, os.O_WRONLY | os.O_CREAT)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return files
        try:
            while size < 8 * MIB:
                size += os.write(descriptor, chunk[size % MIB:])
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return files
        finally:
            os.close(descriptor)
            files[name] = (chunk * 8)[:size]


def test_full_cluster_refuses_writes_and_recovers_its_space(create_cluster):
    cluster = create_cluster(3, disk_size="256M")
    capacity = shutil.disk_usage(cluster.mounts[0]).total
    for writer, reader in (cluster.mounts[:2], cluster.mounts[1:]):
        files = fill_file_system(writer)
        assert sum(map(len, files.values())) > 0.7 * capacity
        verify_files(reader, files)
        cluster.kill_nodes(2)  # Replay and resync need no space for file data.
        cluster.start()
        for name in files:
            (reader / name).unlink()
        wait_until(lambda: shutil.disk_usage(writer).used < 0.05 * capacity)
    cluster.check_file_system()


def test_small_files_count_as_used_space(cluster):
    for index in range(5000):
        (cluster.mounts[0] / str(index)).write_bytes(bytes([1]) * 300)
    wait_until(lambda: shutil.disk_usage(cluster.mounts[0]).used > 5000 * 300)
    for index in range(5000):
        (cluster.mounts[0] / str(index)).unlink()
    wait_until(lambda: shutil.disk_usage(cluster.mounts[0]).used < 1000 * 300)


def test_rolling_restart_under_load_gives_no_error(create_cluster):
    cluster = create_cluster(6, settings={"4:has_disk": False, "5:has_disk": False})
    load = PublishLoad(cluster.mounts[4:])
    with load.run_publishers():
        for index in range(4):
            cluster.stop_node(index)
            cluster.start_node(index)
    load.verify_files(cluster.mounts[0])
    assert [cluster.get_metrics(index)["node_incarnations_total"] for index in range(6)] == [1] * 6
    cluster.wait_for_health()
    cluster.check_file_system()
