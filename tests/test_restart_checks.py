"""`wutong node restart` refuses a configuration that cannot start, and keeps the mount."""

import json
import os
import socket
import tomllib

import pytest

from local_cluster import run_wutong
from posix_support import run_command

NODE = 3
DISK_SIZE = "256M"


@pytest.fixture
def cluster(create_cluster):
    """Its node NODE is no controller."""
    return create_cluster(4, disk_size=DISK_SIZE)


def restart_with_settings(cluster, **settings):
    """Returns the command's result. Restores the configuration if the command fails."""
    path = cluster.get_config_path(NODE)
    original = path.read_text()
    path.write_text("".join(f"{key} = {json.dumps(value, default=str)}\n"
                            for key, value in (tomllib.loads(original) | settings).items()))
    result = run_wutong("node", "restart", "--config", path, check=False)
    if result.returncode != 0:
        path.write_text(original)
    return result


def test_configuration_that_cannot_start_is_refused(cluster, local_directory):
    host, port = cluster.get_address(NODE)
    disk_path = cluster.get_data_directory(NODE) / "disk"
    config = tomllib.loads(cluster.get_config_path(0).read_text())
    peer_credentials = cluster.get_node_directory(0) / config.get("credentials_file", "credentials")
    (local_directory / "foreign").write_bytes(b"x" * 65 * 2**20)
    (local_directory / "small").write_bytes(bytes(2**20))
    (local_directory / "alias").symlink_to(disk_path)
    (local_directory / "mount").symlink_to(cluster.mounts[NODE])
    run_command("cp", "--sparse=always", disk_path, local_directory / "copy")
    with (socket.create_server((host, 0)) as server,
          open(cluster.mounts[NODE] / "frame", "wb", buffering=0) as file):
        cases = [
            ({"is_controller": True}, "did not join as a controller"),
            ({"credentials_file": peer_credentials}, "are not those of node"),
            ({"address": f"{host}:{server.getsockname()[1]}"}, "in use"),
            ({"address": f"192.0.2.1:{port}"}, "cannot bind"),
            ({"disk_path": local_directory / "absent/disk"}, "cannot create disk"),
            ({"disk_path": "/dev/wutong-absent"}, "not an existing block device"),
            ({"disk_path": local_directory / "foreign"}, "not a Wutong store"),
            ({"disk_path": local_directory / "small"}, "needs at least 64M"),
            ({"disk_path": cluster.get_data_directory(0) / "disk"}, "in use by another process"),
            ({"disk_path": local_directory / "mount/disk"}, "own mount"),
            ({"additional_disk_paths": [local_directory / "alias"]}, "are the same disk"),
            ({"additional_disk_paths": [local_directory / "copy"]}, "is a copy of disk"),
        ]
        for settings, cause in cases:
            message = restart_with_settings(cluster, **settings).stderr
            assert "has not restarted" in message and cause in message, (settings, message)
            file.write(b"x")
    assert (cluster.mounts[0] / "frame").read_bytes() == b"x" * len(cases)


def test_new_disk_and_new_path_and_new_address_are_accepted(cluster):
    host, port = cluster.get_address(NODE)
    directory = cluster.get_data_directory(NODE)
    (directory / "disk").rename(directory / "moved")
    with open(cluster.mounts[NODE] / "frame", "wb", buffering=0) as file:
        result = restart_with_settings(cluster, disk_path=directory / "moved",
                                       additional_disk_paths=[directory / "new"],
                                       address=f"{host}:{port + 1000}")
        assert result.returncode == 0, result.stderr
        file.write(b"frame")
    assert (cluster.mounts[0] / "frame").read_bytes() == b"frame"
    assert os.path.getsize(directory / "new") == os.path.getsize(directory / "moved")
    cluster.wait_for_health()
