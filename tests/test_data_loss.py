"""The loss of both replicas of some groups, and `wutong accept-loss`."""

import os
import re
import shutil
import subprocess

import pytest

from local_cluster import WUTONG, publish_files, run_wutong, verify_files, wait_until
from posix_support import MIB


def publish_tree(cluster):
    """Returns the contents by path. Each node fills a directory and a part of a striped one."""
    files = {}
    (cluster.mounts[0] / "shared").mkdir()
    for index, mount in enumerate(cluster.mounts):
        (mount / f"node{index}").mkdir()
        files |= publish_files(mount, f"node{index}/frame", (10, 20_000, 3 * MIB, 20 * MIB))
        files |= publish_files(mount, f"shared/{index}", range(1000, 1030))
    return files


def list_paths(output, label):
    return re.findall(rf'^{label}: "/(.*)"$', output, re.MULTILINE)


def is_covered(path, reported_paths):
    return any(path == reported or (reported[-1:] in ("/", "") and path.startswith(reported))
               for reported in reported_paths)


@pytest.mark.parametrize("do_nodes_return", [False, True])
def test_accepted_loss_leaves_a_clean_file_system(create_cluster, do_nodes_return):
    cluster = create_cluster(5)
    mount = cluster.mounts[0]
    files = publish_tree(cluster)
    old_inodes = {(mount / path).stat().st_ino for path in files}
    (mount / "private").mkdir()
    directory = os.open(mount / "private", os.O_RDONLY)
    cluster.check_file_system()  # Writes every log home. What only a lost log has is not listed.
    recent_files = publish_files(cluster.mounts[3], "shared/recent", range(100, 130))
    recent_files |= publish_files(cluster.mounts[4], "node4/recent")
    cluster.erase_nodes(3, 4)
    if do_nodes_return:
        cluster.launch_nodes(3, 4)
    cluster.wait_for_health("unavailable")
    wait_until(lambda: all((cluster.get_node(index)["state"] == "up") == do_nodes_return
                           for index in (3, 4)))

    assert "accept-loss" in run_wutong("status", mount, check=False).stdout
    preview = run_wutong("accept-loss", mount, "--dry-run").stdout
    refusal = run_wutong("accept-loss", mount, check=False)
    assert refusal.returncode == 1 and "--delete-affected-files" in refusal.stderr
    assert f"lost groups: {cluster.get_status()['unavailable_groups']}" in preview
    assert re.findall(r'^last copies: .* of node "(.*)"$', preview, re.MULTILINE) in (
        ["node3", "node4"], ["node4", "node3"])
    # A path from the root may need a lost group, but this directory is on node 0.
    with open(os.open("during-loss", os.O_RDWR | os.O_CREAT, dir_fd=directory), "r+b") as file:
        file.write(os.urandom(MIB))
    os.unlink("during-loss", dir_fd=directory)
    os.close(directory)

    output = run_wutong("accept-loss", mount, "--delete-affected-files").stdout
    cluster.check_file_system()
    kept_files = {path: contents for path, contents in files.items() if (mount / path).exists()}
    verify_files(cluster.mounts[2], kept_files)
    reported_paths = list_paths(output, "affected") + list_paths(output, "deleted")
    assert all(is_covered(path, reported_paths) for path in files.keys() - kept_files.keys())
    assert not any((mount / path).exists() for path in list_paths(output, "deleted"))
    assert all((mount / path).exists() for path in list_paths(output, "reattached"))
    remaining_paths = [path for path in mount.rglob("*") if path.is_file()]
    assert len(remaining_paths) > len(files) / 2
    assert {path.read_bytes() for path in remaining_paths} < {*(files | recent_files).values()}

    if not do_nodes_return:
        for index in (3, 4):
            cluster.remove_node(index)
    cluster.wait_for_health()
    for path in mount.iterdir():
        shutil.rmtree(path)
    if not do_nodes_return:
        cluster.start()
    files = publish_tree(cluster)
    verify_files(cluster.mounts[1], files)
    assert old_inodes.isdisjoint((mount / path).stat().st_ino for path in files)
    cluster.check_file_system()


def interrupt_accept_loss(cluster):
    """Loses nodes 3 and 4, and interrupts the command on node 0. Returns the affected paths."""
    publish_tree(cluster)
    cluster.check_file_system()
    cluster.erase_nodes(3, 4)
    cluster.wait_for_health("unavailable")
    wait_until(lambda: all(cluster.get_node(index)["state"] == "down" for index in (3, 4)))
    preview = run_wutong("accept-loss", cluster.mounts[0], "--dry-run").stdout
    expected_paths = set(list_paths(preview, "affected"))
    assert expected_paths

    # The first line of output after the declaration of the loss exceeds the limit.
    arguments = ["accept-loss", cluster.mounts[0], "--delete-affected-files"]
    size_limit = preview.index("last copies:")
    with open(cluster.directory / "loss.txt", "w") as output:
        command = ["prlimit", f"--fsize={size_limit}", "--core=0", WUTONG, *arguments]
        assert subprocess.run(command, stdout=output, timeout=180).returncode != 0
    assert (cluster.get_data_directory(0) / "accept-loss-paths").exists()  # A reboot keeps it.
    return expected_paths


def test_repeated_accept_loss_lists_the_paths_of_the_interrupted_run(create_cluster):
    cluster = create_cluster(5)
    expected_paths = interrupt_accept_loss(cluster)
    arguments = ["accept-loss", cluster.mounts[0], "--delete-affected-files"]
    other_output = run_wutong("accept-loss", cluster.mounts[1], "--delete-affected-files").stdout
    assert "repeat it there" in other_output
    assert set(list_paths(run_wutong(*arguments).stdout, "affected")) >= expected_paths
    assert list_paths(run_wutong(*arguments).stdout, "affected") == []


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="only the machine of the interrupted run has its paths")
def test_accept_loss_on_another_machine_lists_the_paths_of_the_interrupted_run(create_cluster):
    cluster = create_cluster(5)
    expected_paths = interrupt_accept_loss(cluster)
    output = run_wutong("accept-loss", cluster.mounts[1], "--delete-affected-files").stdout
    assert set(list_paths(output, "affected")) >= expected_paths


def test_cluster_restarts_after_loss_of_every_disk(cluster):
    publish_files(cluster.mounts[0], "frame")
    cluster.kill_nodes(0, 1, 2)
    for index in range(3):
        (cluster.get_data_directory(index) / "disk").unlink()
    cluster.launch_nodes(0, 1, 2)
    wait_until(lambda: [node["state"] for node in cluster.get_status().get("nodes", [])]
               == ["up"] * 3)
    for index in range(3):
        run_wutong("disk", "add", cluster.get_data_directory(index) / "disk",
                   "--config", cluster.get_config_path(index))
    output = run_wutong("accept-loss", cluster.mounts[0], "--delete-affected-files").stdout
    assert 'affected: "/"' in output
    assert os.listdir(cluster.mounts[1]) == []
    verify_files(cluster.mounts[2], publish_files(cluster.mounts[1], "frame"))
    cluster.check_file_system()


def test_accept_loss_changes_nothing_in_a_degraded_cluster(cluster):
    files = publish_files(cluster.mounts[2], "frame")
    cluster.erase_nodes(2)
    cluster.wait_for_node_state(2, "down")
    refusal = run_wutong("accept-loss", cluster.mounts[0], "--dry-run", "--log", 999, check=False)
    assert refusal.returncode == 1 and "incarnation 999" in refusal.stderr
    verify_files(cluster.mounts[1], files)
    output = run_wutong("accept-loss", cluster.mounts[0], "--delete-affected-files").stdout
    assert "lost groups: []" in output and "deleted" not in output
    assert cluster.get_metrics(0)["node_incarnations_total"] == 1
    verify_files(cluster.mounts[0], files)


def test_operator_trusts_the_only_copy_after_a_crash(create_cluster):
    cluster = create_cluster(5)
    files = publish_tree(cluster)
    for index in (3, 4):
        cluster.pause_node(index)  # Otherwise substitutes can copy from the node that dies last.
    cluster.kill_nodes(3, 4)
    cluster.launch_nodes(3)
    wait_until(lambda: "--trust-running-nodes" in
               run_wutong("status", cluster.mounts[0], check=False).stdout)
    run_wutong("accept-loss", cluster.mounts[0], "--trust-running-nodes")
    verify_files(cluster.mounts[0], files)
