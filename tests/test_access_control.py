"""What a client without the credentials, or an ordinary user of a node, can do."""

import http.client
import os
import shutil
import ssl
import tempfile

import pytest

from local_cluster import WUTONG, run_wutong
from posix_support import NOBODY, requires_root, run_as_user

LONG_REQUEST_SOURCE = """
import socket, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
connection.sendall(b"[" * 9000)
print(connection.recv(4096))
"""


def request_etcd_version(cluster, port_offset, context):
    host, port = cluster.get_address(0)
    if context:
        connection = http.client.HTTPSConnection(host, port + port_offset, timeout=10,
                                                 context=context)
    else:
        connection = http.client.HTTPConnection(host, port + port_offset, timeout=10)
    connection.request("GET", "/version")
    return b"etcdserver" in connection.getresponse().read()


def create_tls_context(trusted_cluster, certificate_cluster):
    context = ssl.create_default_context(
        cafile=trusted_cluster.get_data_directory(0) / "etcd/tls/authority.pem")
    if certificate_cluster:
        directory = certificate_cluster.get_data_directory(0) / "etcd/tls"
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    return context


def test_etcd_refuses_clients_and_peers_without_credentials(create_cluster):
    cluster, other_cluster = create_cluster(2), create_cluster(2)
    for port_offset in (1, 2):
        assert request_etcd_version(cluster, port_offset, create_tls_context(cluster, cluster))
        for context in (create_tls_context(cluster, None),
                        create_tls_context(cluster, other_cluster), None):
            try:
                has_answered = request_etcd_version(cluster, port_offset, context)
            except (ssl.SSLError, ConnectionError, http.client.HTTPException):
                has_answered = False
            assert not has_answered


@requires_root
def test_ordinary_user_can_only_query(cluster):
    program = shutil.copy(WUTONG, cluster.directory)
    config_path = cluster.get_config_path(0)

    status = run_as_user(NOBODY, program, "status", cluster.mounts[0])
    assert status.stdout.split()[:2] == ["health", "ok"]
    for arguments, expected_message in [
        ([program, "umount", cluster.mounts[0]], "permission denied"),
        ([program, "node", "drain", "node1", cluster.mounts[0]], "permission denied"),
        ([program, "node", "stop", "--config", config_path], "not permitted"),
        ([program, "token", "--config", config_path], "Permission denied"),
        (["ls", cluster.get_data_directory(0)], "Permission denied"),
    ]:
        result = run_as_user(NOBODY, *arguments)
        assert result.returncode != 0 and expected_message in result.stderr
    assert os.path.ismount(cluster.mounts[0])
    assert "longer than 8192" in run_as_user(
        NOBODY, "/usr/bin/python3", "-c", LONG_REQUEST_SOURCE,
        cluster.directory / "node/0/admin.sock").stdout


def test_admin_socket_refuses_malformed_requests(cluster):
    for request, expected_message in [
        (b"\xff{", "not a JSON object"),
        (b'{"command": 7}', "not a JSON object of strings"),
        (b'{"command": "absent"}', "unknown command"),
        (b"[" * (512 * 1024 + 1), "longer than"),
    ]:
        assert expected_message in cluster.send_admin_request(0, request)["error"]
    assert cluster.get_status()["health"] == "ok"


def test_node_refuses_disk_of_another_cluster(create_cluster):
    cluster, other_cluster = create_cluster(2), create_cluster(2)
    files_directory = other_cluster.get_data_directory(1)
    other_cluster.stop()
    cluster.erase_nodes(1)
    cluster.get_data_directory(1).symlink_to(files_directory)
    modify_time = (files_directory / "disk").stat().st_mtime_ns

    result = run_wutong("local", "start", cluster.directory, 1, check=False)
    assert result.returncode == 1 and "cluster" in result.stderr.splitlines()[-1]
    assert (files_directory / "disk").stat().st_mtime_ns == modify_time


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test already runs without root")
def test_ordinary_user_can_run_local_cluster():
    """Without mounts, because /dev/fuse may be closed to ordinary users."""
    with tempfile.TemporaryDirectory(prefix="wutong-test-", dir="/var/tmp") as directory:
        os.chown(directory, NOBODY, NOBODY)
        options = {"executable": shutil.copy(WUTONG, directory), "cwd": directory,
                   "user": NOBODY, "group": NOBODY, "extra_groups": []}
        try:
            run_wutong("local", "up", "cluster", "--nodes", 3, "--set", "mount_point=", **options)
            status = run_wutong("status", "--config", "cluster/node/0/wutong.toml", **options)
            assert status.stdout.split()[:2] == ["health", "ok"]
        finally:
            run_wutong("local", "down", "cluster", **options)
