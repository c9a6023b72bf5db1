"""What survives when nodes stop, and restart with current, old or missing data."""

import os
import signal

import pytest

from local_cluster import is_process_running, publish_files, verify_files, wait_until


def test_closed_files_survive_kill_of_all_nodes(cluster):
    files = {}
    for round_index in range(2):
        for index, mount in enumerate(cluster.mounts):
            files |= publish_files(mount, f"round{round_index}-node{index}")
        cluster.kill_nodes(0, 1, 2)
        cluster.start()
        for mount in cluster.mounts:
            assert sorted(os.listdir(mount)) == sorted(files)
            verify_files(mount, files)


@pytest.mark.parametrize("node_count", [2, 3])
@pytest.mark.parametrize("data_state", ["old", "missing"])
def test_controller_restarts_with_old_or_missing_data(create_cluster, node_count, data_state):
    cluster = create_cluster(node_count)
    files = publish_files(cluster.mounts[0], "before")
    if data_state == "old":
        cluster.kill_nodes(0)
        cluster.back_up_node(0)
        cluster.start()
    files |= publish_files(cluster.mounts[0], "after")
    cluster.erase_nodes(0)
    if data_state == "old":
        cluster.restore_node(0)

    cluster.start_node(0)
    cluster.wait_for_health()
    verify_files(cluster.mounts[0], files)
    if node_count == 3:
        cluster.kill_nodes(1)  # Now the quorum and some of the data depend on node 0.
    files |= publish_files(cluster.mounts[0], "last")
    verify_files(cluster.mounts[-1], files)


def test_sigterm_saves_open_file(cluster):
    pid = cluster.get_pid(1)
    descriptor = os.open(cluster.mounts[1] / "open", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"not closed")
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid))
    with pytest.raises(OSError):
        os.close(descriptor)
    assert "has left" in cluster.read_log(1)
    assert (cluster.mounts[0] / "open").read_bytes() == b"not closed"
