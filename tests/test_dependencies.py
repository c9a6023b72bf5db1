"""A node checks the versions and settings of the software that it depends on."""

import json
import os
import tempfile
from pathlib import Path

import pytest

from local_cluster import WUTONG, run_wutong
from posix_support import requires_root, run_command


def install_fake_etcd(directory, version):
    """Returns an environment in which `etcd --version` prints `version`."""
    (directory / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (directory / "etcd").chmod(0o755)
    return os.environ | {"PATH": f"{directory}:{os.environ['PATH']}"}


def write_config(directory, *lines):
    path = directory / "wutong.toml"
    path.write_text("\n".join([
        'name = "a"', 'address = "127.0.0.1:1"', 'controllers = ["127.0.0.1:1"]',
        'data_directory = "data"', 'runtime_directory = "run"', *lines]))
    return path


def get_outcome(doctor_output, name):
    return next(check["outcome"] for check in json.loads(doctor_output) if check["check"] == name)


@pytest.mark.parametrize("version, expected_outcome", [
    ("3.3.27", "failed"), ("3.4.3", "failed"), ("3.4.20", "failed"), ("3.4.21", "ok"),
    ("3.5.5", "failed"), ("3.5.16", "ok"), ("3.6.0", "ok"), ("3.7.0", "failed"),
    ("3.10.0", "failed")])
def test_doctor_checks_version_of_etcd(tmp_path, version, expected_outcome):
    result = run_wutong("doctor", "--config", write_config(tmp_path, "is_controller = true"),
                        "--json", env=install_fake_etcd(tmp_path, version), check=False)
    assert get_outcome(result.stdout, "etcd") == expected_outcome


def test_node_refuses_old_etcd_and_openssl_without_cipher(cluster, tmp_path):
    cluster.kill_nodes(2)
    command = ("node", "run", "--config", cluster.get_config_path(2))
    result = run_wutong(*command, env=install_fake_etcd(tmp_path, "3.4.20"), check=False)
    assert result.returncode == 1 and "etcd has version 3.4.20" in result.stderr

    (tmp_path / "openssl.cnf").write_text(
        "openssl_conf = main\n[main]\nalg_section = algorithms\n"
        "[algorithms]\ndefault_properties = fips=yes\n")
    result = run_wutong(*command, env=os.environ | {"OPENSSL_CONF": tmp_path / "openssl.cnf"},
                        check=False)
    assert result.returncode == 1 and "does not provide AES-128-OCB" in result.stderr


def test_doctor_warns_of_disk_in_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        Path(name, "disk").touch()
        result = run_wutong("doctor", "--config", write_config(Path(name), 'disk_path = "disk"'),
                            "--json", check=False)
    assert "is in memory" in result.stdout and get_outcome(result.stdout, "disk") == "warning"


@requires_root
@pytest.mark.parametrize("entry_count, expected_outcome", [(3, "warning"), (1024, "ok")])
def test_doctor_checks_size_of_neighbor_table(shared_cluster, entry_count, expected_outcome):
    script = ("mount -t tmpfs none /proc/sys/net/ipv4/neigh; cd /proc/sys/net/ipv4/neigh;"
              f'mkdir default; echo {entry_count} > default/gc_thresh3; exec "$@"')
    output = run_command("unshare", "--mount", "sh", "-ec", script, "-", WUTONG.resolve(),
                         "doctor", shared_cluster.mounts[0], "--json")
    assert get_outcome(output, "neighbors") == expected_outcome
