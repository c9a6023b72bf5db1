"""Join tokens, the revocation of keys, and the upgrade from the shared key of release 0.1."""

import base64
import hmac
import http.client
import shutil
import ssl
import subprocess
import time

from background_load import PublishLoad
from cluster_image import IMAGE_DIRECTORY
from local_cluster import LocalCluster, publish_files, run_wutong, verify_files, wait_until
from network_namespace import enter_new_network_namespace
from posix_support import requires_root

# Precedes the 32 bytes of an Ed25519 private key in PKCS #8 (RFC 8410).
PRIVATE_KEY_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


def run_on_node(cluster, index, *arguments, **options):
    return run_wutong(*arguments, "--config", cluster.get_config_path(index), **options)


def get_tls_directory(cluster, index):
    return cluster.get_data_directory(index) / "etcd/tls"


def count_open_etcd_ports(cluster, index, tls_directory):
    """Returns how many of the member's two ports accept the certificate in `tls_directory`."""
    context = ssl.create_default_context(cafile=get_tls_directory(cluster, index) / "authority.pem")
    context.load_cert_chain(tls_directory / "certificate.pem", tls_directory / "key.pem")
    host, port = cluster.get_address(index)
    port_count = 0
    for offset in (1, 2):
        connection = http.client.HTTPSConnection(host, port + offset, timeout=10, context=context)
        try:
            connection.request("GET", "/version")
            port_count += b"etcdserver" in connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            pass
    return port_count


def wait_until_etcd_refuses(cluster, index, tls_directory):
    own_directory = get_tls_directory(cluster, index)
    directories = (own_directory, tls_directory, own_directory)
    wait_until(lambda: [count_open_etcd_ports(cluster, index, directory)
                        for directory in directories] == [2, 0, 2])


def check_start_is_refused(cluster, index, expected_message):
    log_size = len(cluster.read_log(index))
    run_on_node(cluster, index, "node", "start", check=False)
    wait_until(lambda: not cluster.is_node_running(index))
    assert expected_message in cluster.read_log(index)[log_size:]


def test_removed_controller_loses_all_access_until_it_has_new_key(create_cluster):
    cluster = create_cluster(4, disk_size="512M")
    token = run_on_node(cluster, 2, "token").stdout
    tls_directory = shutil.copytree(get_tls_directory(cluster, 2), cluster.directory / "tls")
    assert count_open_etcd_ports(cluster, 0, tls_directory) == 2
    load = PublishLoad([cluster.mounts[index] for index in (0, 1, 3)])
    with load.run_publishers():
        cluster.stop_node(2)
        cluster.remove_node(2)
        for index in (0, 1):
            wait_until_etcd_refuses(cluster, index, tls_directory)
        check_start_is_refused(cluster, 2, "was revoked")
        assert "issuer" in run_on_node(cluster, 2, "node", "rekey", input=token, check=False).stderr
        assert 2 not in cluster.get_node_statuses()

        run_on_node(cluster, 2, "node", "rekey", input=run_on_node(cluster, 0, "token").stdout)
        cluster.start()
        cluster.wait_for_recovery()
        wait_until_etcd_refuses(cluster, 0, tls_directory)
    load.verify_files(cluster.mounts[2])


def test_node_gets_no_access_beyond_its_key(create_cluster):
    cluster = create_cluster(4, disk_size="256M")
    expired_token = run_on_node(cluster, 0, "token", "--lifetime", 1).stdout
    expiry_time = time.time() + 1
    assert "only a controller" in run_on_node(cluster, 3, "token", check=False).stderr
    cluster.stop_node(3)
    wait_until(lambda: time.time() > expiry_time)
    refusal = run_on_node(cluster, 3, "node", "rekey", input=expired_token, check=False)
    assert refusal.returncode == 1 and "has expired" in refusal.stderr

    config_path = cluster.get_config_path(3)
    config_text = config_path.read_text()
    port = cluster.get_address(3)[1]  # The next two, which etcd would need, serve web pages.
    config_path.write_text(
        config_text.replace(f":{port}", f":{port + 100}") + "is_controller = true\n")
    check_start_is_refused(cluster, 3, "did not join as a controller")
    wait_until_etcd_refuses(cluster, 0, get_tls_directory(cluster, 3))
    config_path.write_text(config_text.replace("node3", "other"))
    check_start_is_refused(cluster, 3, 'not those of node "other"')
    config_path.write_text(config_text)
    cluster.start()


def write_shared_key_certificate(credentials_text, directory):
    """Writes the etcd certificate that release 0.1 derives from its credentials file."""
    shared_key = base64.urlsafe_b64decode(credentials_text.strip().split("-", 2)[2] + "==")[2:]
    directory.mkdir()
    (directory / "key.der").write_bytes(
        PRIVATE_KEY_PREFIX + hmac.digest(shared_key, b"etcd certificate authority", "sha256"))
    for arguments in (["pkey", "-inform", "DER", "-in", "key.der", "-out", "key.pem"],
                      ["req", "-x509", "-key", "key.pem", "-subj", "/CN=wutong authority",
                       "-out", "certificate.pem"]):
        subprocess.run(["openssl", *arguments], cwd=directory, check=True)
    return shared_key


@requires_root
def test_upgrade_retires_shared_key_and_its_certificate_authority(local_directory):
    subprocess.run(["tar", "--extract", "--no-same-owner", "--directory", local_directory,
                    "--file", IMAGE_DIRECTORY / "format-1.tar.xz"], check=True)
    shared_credentials = (local_directory / "credentials").read_text()
    shared_key = write_shared_key_certificate(shared_credentials, local_directory / "tls")
    cluster = LocalCluster(local_directory, 3)
    credentials_paths = [cluster.get_node_directory(index) / "credentials" for index in range(3)]

    def has_shared_key(path):
        payload = path.read_text().strip().split("-", 2)[2]
        return shared_key in base64.urlsafe_b64decode(payload + "==")

    with enter_new_network_namespace():  # The image has fixed addresses.
        try:
            cluster.launch_nodes(0)
            assert has_shared_key(credentials_paths[0])
            run_wutong("local", "up", local_directory)
            files = publish_files(cluster.mounts[0], "upgraded")
            wait_until(lambda: not any(map(has_shared_key, credentials_paths)))
            assert len({path.read_text() for path in credentials_paths}) == 3
            for index in range(3):
                wait_until_etcd_refuses(cluster, index, local_directory / "tls")

            cluster.stop_node(2)
            own_credentials = credentials_paths[2].read_text()
            credentials_paths[2].write_text(shared_credentials)
            check_start_is_refused(cluster, 2, "was revoked or never registered")
            credentials_paths[2].write_text(own_credentials)
            cluster.stop()
            run_wutong("local", "up", local_directory)
            verify_files(cluster.mounts[2], files)
        finally:
            cluster.print_logs()
            cluster.stop()
