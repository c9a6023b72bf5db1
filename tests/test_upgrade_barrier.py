"""No node converts its files of release 0.1 before every storage node can migrate its disk."""

import shutil
import subprocess

from cluster_image import IMAGE_DIRECTORY
from local_cluster import LocalCluster, publish_files, run_wutong, verify_files, wait_until
from network_namespace import enter_new_network_namespace


def test_upgrade_begins_only_when_every_disk_can_be_migrated(local_directory):
    subprocess.run(["tar", "--extract", "--no-same-owner", "--directory", local_directory,
                    "--file", IMAGE_DIRECTORY / "format-1.tar.xz"], check=True)
    cluster = LocalCluster(local_directory, 3)
    old_credentials = (local_directory / "credentials").read_text()
    credentials_paths = [cluster.get_node_directory(index) / "credentials" for index in range(3)]
    for index, path in enumerate(credentials_paths):  # As on separate machines.
        shutil.copy(local_directory / "credentials", path)
        config_path = cluster.get_config_path(index)
        config_path.write_text(config_path.read_text().replace("../../credentials", "credentials"))
    index_path = cluster.get_data_directory(2) / "index"

    def run_command(index, *arguments):
        return run_wutong(*arguments, "--config", cluster.get_config_path(index), check=False)

    with enter_new_network_namespace():  # The image has fixed addresses.
        try:
            cluster.launch_nodes(0, 1)
            assert "node2" in run_command(0, "status").stderr
            index_path.rename(local_directory / "index")
            assert "release 0.1 still starts" in run_command(2, "node", "start").stderr
            for index in (0, 1):
                wait_until(lambda: 'still starts: node "node2"' in cluster.read_log(index))
                cluster.stop_node(index)
                assert "migrated disk" not in cluster.read_log(index)
            assert {path.read_text() for path in credentials_paths} == {old_credentials}

            (local_directory / "index").rename(index_path)
            run_wutong("local", "up", local_directory)
            verify_files(cluster.mounts[2], publish_files(cluster.mounts[0], "upgraded"))
        finally:
            cluster.print_logs()
            cluster.stop()
