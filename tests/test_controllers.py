"""Controllers that restart, move or return after a takeover, and nodes that keep failing."""

import contextlib
import os
import random
import shutil
import signal
import threading
import time
from pathlib import Path

import pytest

from background_load import PublishLoad
from local_cluster import is_process_running, publish_files, run_wutong, verify_files, wait_until

DISKLESS_CONTROLLERS = {f"{index}:has_disk": False for index in range(3)}


def find_warning(cluster, code, index=0):
    return next((warning for warning in cluster.get_status(index)["warnings"]
                 if warning["code"] == code), {})


def list_descendants(pid):
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            children += map(int, path.read_text().split())
    return children + [pid for child in children for pid in list_descendants(child)]


def kill_controller(cluster, index):
    descendants = list_descendants(cluster.get_pid(index))
    cluster.kill_nodes(index)
    # Its etcd member exits after it, and completes a quorum until then.
    wait_until(lambda: not any(map(is_process_running, descendants)))


def test_stopped_controller_votes_at_once_after_another_has_died(create_cluster):
    cluster = create_cluster(5, disk_size="256M", settings=DISKLESS_CONTROLLERS)
    load = PublishLoad(cluster.mounts[3:])
    with load.run_publishers():
        cluster.stop_node(1)
        wait_until(lambda: find_warning(cluster, "MAJORITY_AT_RISK"))
        kill_controller(cluster, 2)
        cluster.start_node(1)
        verify_files(cluster.mounts[4], publish_files(cluster.mounts[3], "frame"))
    assert "other members have recorded its stop" in cluster.read_log(1)
    load.verify_files(cluster.mounts[1])


def test_stopped_controller_votes_if_another_dies_between_its_join_and_its_vote(create_cluster):
    cluster = create_cluster(5, disk_size="256M", settings=DISKLESS_CONTROLLERS)
    files = publish_files(cluster.mounts[3], "before")
    cluster.stop_node(1)
    # The node joins, but cannot start its etcd member while a file replaces this directory.
    tls_directory = cluster.get_data_directory(1) / "etcd" / "tls"
    shutil.rmtree(tls_directory)
    tls_directory.touch()
    cluster.launch_nodes(1)
    verify_files(cluster.mounts[1], files)
    kill_controller(cluster, 2)
    tls_directory.unlink()
    wait_until(lambda: "other members have recorded its stop" in cluster.read_log(1))
    verify_files(cluster.mounts[1], files | publish_files(cluster.mounts[3], "after"))


def test_controller_with_disk_restarts_while_another_is_down(create_cluster):
    cluster = create_cluster(5, disk_size="256M", settings={"backfill_delay_seconds": 1})
    files = publish_files(cluster.mounts[3], "before")
    cluster.kill_nodes(2)
    cluster.wait_for_node_state(2, "down")
    cluster.stop_node(1)
    cluster.start_node(1)
    verify_files(cluster.mounts[1], files | publish_files(cluster.mounts[3], "after"))


def test_refused_removal_keeps_etcd_member(create_cluster):
    cluster = create_cluster(5, disk_size="256M", settings={"0:has_disk": False,
                                                            "1:has_disk": False})
    publish_files(cluster.mounts[3], "frame")
    members_path = cluster.get_data_directory(0) / "etcd/members"
    expected_members = members_path.read_bytes()
    cluster.stop_node(2)
    # The groups that these nodes share with node 2 may now need its disk.
    cluster.kill_nodes(3, 4)
    wait_until(lambda: [node["state"] for node in cluster.get_node_statuses().values()]
               .count("down") == 3)
    refusal = run_wutong("node", "remove", "node2", "--config", cluster.get_config_path(0),
                         check=False)
    assert refusal.returncode == 1 and "node2" in refusal.stderr
    time.sleep(2)  # A controller saves the list of members every second.
    assert members_path.read_bytes() == expected_members


def test_removal_waits_for_etcd(create_cluster):
    """Each member is absent for a moment after the removal of a controller, to drop its key."""
    cluster = create_cluster(4, disk_size="256M", settings={"3:has_disk": False})
    cluster.stop_node(3)
    cluster.wait_for_node_state(3, "down")
    pids = [pid for index in range(3) for pid in list_descendants(cluster.get_pid(index))
            if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]
    assert len(pids) == 3

    def signal_members(signal_number):
        for pid in pids:
            os.kill(pid, signal_number)

    signal_members(signal.SIGSTOP)
    timer = threading.Timer(4, signal_members, [signal.SIGCONT])
    timer.start()
    run_wutong("node", "remove", "node3", "--config", cluster.get_config_path(0))
    timer.join()
    wait_until(lambda: 3 not in cluster.get_node_statuses())


@pytest.mark.parametrize("index, is_controller", [(2, True), (3, False)])
def test_rekey_keeps_etcd_data_only_of_controller(create_cluster, index, is_controller):
    cluster = create_cluster(4, disk_size="256M")
    cluster.stop_node(index)
    log_directory = cluster.get_data_directory(index) / "etcd/data/member/wal"
    log_directory.mkdir(parents=True, exist_ok=True)  # A demoted controller has one.
    token = run_wutong("token", "--config", cluster.get_config_path(0)).stdout.strip()
    wait_until(lambda: run_wutong("node", "rekey", token, "--config",
                                  cluster.get_config_path(index), check=False).returncode == 0)
    assert log_directory.exists() == is_controller


def test_rolled_back_controller_counts_as_failed_until_it_has_caught_up(create_cluster):
    cluster = create_cluster(5, disk_size="256M", settings=DISKLESS_CONTROLLERS)
    cluster.stop_node(1)
    cluster.back_up_node(1)  # Its stop is recorded, until it runs again.
    cluster.start_node(1)
    cluster.wait_for_recovery()
    files = publish_files(cluster.mounts[3], "frame")
    cluster.kill_nodes(1, 2)
    cluster.erase_nodes(1)
    cluster.restore_node(1)
    cluster.launch_nodes(1)

    wait_until(lambda: "node1 counts as failed"
               in find_warning(cluster, "NO_CONTROLLER").get("detail", ""))
    assert "%s:%d" % cluster.get_address(2) in find_warning(cluster, "NO_CONTROLLER")["remedy"]
    cluster.start_node(2)
    cluster.wait_for_recovery()
    assert "as a learner" in cluster.read_log(1)
    verify_files(cluster.mounts[1], files)


@pytest.mark.parametrize("node_count", [3, 5], ids=["operator", "other nodes"])
def test_majority_restarts_after_power_loss_once_its_data_is_confirmed(create_cluster, node_count):
    cluster = create_cluster(node_count, disk_size="256M", settings={"2:has_disk": False})
    files = publish_files(cluster.mounts[0], "frame")
    pids = [cluster.get_pid(index) for index in range(node_count)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)  # So that no node reacts to the end of another.
    cluster.kill_nodes(*range(node_count))
    cluster.launch_nodes(*(index for index in range(node_count) if index != 2))
    if node_count == 3:
        wait_until(lambda: "trust-disk" in find_warning(cluster, "NO_CONTROLLER").get("remedy", ""))
        for index in (0, 1):
            run_wutong("node", "trust-disk", "--config", cluster.get_config_path(index))
    wait_until(lambda: cluster.is_node_ready(1))
    verify_files(cluster.mounts[1], files)


@pytest.mark.parametrize("node_count, stop_method", [
    (2, "stop_node"), (3, "stop_node"), (3, "kill_nodes"), (3, "erase_nodes")])
def test_controller_votes_at_new_address(create_cluster, node_count, stop_method):
    cluster = create_cluster(node_count, disk_size="256M")
    files = publish_files(cluster.mounts[0], "before")
    getattr(cluster, stop_method)(0)
    old_address = "%s:%d" % cluster.get_address(0)
    new_address = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.9:17400"
    # The other node of two cannot learn the only controller's address from the map.
    for index in (0, 1) if node_count == 2 else (0,):
        if index == 1:
            cluster.kill_nodes(1)
        path = cluster.get_config_path(index)
        path.write_text(path.read_text().replace(old_address, new_address))
    cluster.start()
    cluster.wait_for_recovery()
    if node_count == 3:
        cluster.kill_nodes(2)
    files |= publish_files(cluster.mounts[0], "after")
    verify_files(cluster.mounts[1], files)


def test_controllers_from_before_takeover_rejoin(cluster):
    files = publish_files(cluster.mounts[0], "before")
    pids = [cluster.get_pid(1), cluster.get_pid(2)]
    pids += [descendant for pid in pids for descendant in list_descendants(pid)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        cluster.kill_nodes(0)
        run_wutong("node", "take-over", "--other-controllers-are-lost",
                   "--config", cluster.get_config_path(0))
        cluster.launch_nodes(0)
        cluster.wait_for_node_state(1, "down")
        # Until the node has joined its own controller, it can join the former majority instead.
        cluster.wait_for_node_state(0, "up")
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    cluster.wait_for_recovery()
    assert len({cluster.get_status(index)["active_controller"] for index in range(3)}) == 1
    assert all("as a learner" in cluster.read_log(index) for index in (1, 2))
    files |= publish_files(cluster.mounts[1], "after")
    verify_files(cluster.mounts[0], files)
