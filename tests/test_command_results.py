"""Commands pass their arguments on unchanged, check before they change, and report the outcome."""

import os
import signal
import subprocess

import pytest

from local_cluster import UNSAVED_WRITES_EXIT_CODE, WUTONG, LocalCluster, run_wutong
from posix_support import get_errno, write_without_closing

UNUSUAL_NAME = "a b,'c\"\\d\n[e]=#$%s:农"
LATIN_1_NAME = os.fsdecode(b"caf\xe9")


def configure_machine(command, config_path, address, *arguments):
    return run_wutong(*command, "--config", config_path, "--address", address, "--set",
                      "data_directory=data", *arguments, check=False)


@pytest.mark.parametrize("mount_name, expected_message",
                         [(".", "must not contain"), (LATIN_1_NAME, "UTF-8")],
                         ids=["ancestor", "latin_1"])
def test_refused_init_writes_nothing(tmp_path, mount_name, expected_message):
    result = configure_machine(["init"], tmp_path / "wutong.toml", "127.77.1.1:21400",
                               "--mount", tmp_path / mount_name)
    assert result.returncode == 1 and expected_message in result.stderr
    assert os.listdir(tmp_path) == []


def test_refused_join_registers_no_key(shared_cluster, tmp_path):
    token = run_wutong("token", "--config", shared_cluster.get_config_path(0)).stdout.strip()
    address = f"{shared_cluster.get_address(0)[0]}:21400"
    (tmp_path / "file").touch()
    assert configure_machine(["join", token], tmp_path / "file/wutong.toml", address,
                             "--name", "refused-node").returncode == 1
    assert configure_machine(["join", token], tmp_path / "wutong.toml", address[:-1] + "9",
                             "--name", "accepted-node").returncode == 0
    keyring, = tmp_path.glob("*.keyring")
    assert b"accepted-node" in keyring.read_bytes()
    assert b"refused-node" not in keyring.read_bytes()


def test_token_fails_if_output_is_lost(shared_cluster):
    with open("/dev/full", "w") as output:
        assert subprocess.run([WUTONG, "token", "--config", shared_cluster.get_config_path(0)],
                              stdout=output, timeout=60).returncode == 1


def test_empty_path_selects_no_default():
    for arguments in (["node", "list", ""], ["local", "down", ""]):
        assert "the path is empty" in run_wutong(*arguments, check=False).stderr


def test_rm_removes_file_named_like_terminator(tmp_path):
    names = ["first", "++", UNUSUAL_NAME, LATIN_1_NAME]
    for name in names:
        (tmp_path / name).touch()
    run_wutong("rm", *names, cwd=tmp_path)
    assert os.listdir(tmp_path) == []


def test_paths_arrive_unchanged(create_cluster):
    def make_cluster(directory, node_count):
        return LocalCluster(directory.rename(f"{directory}{UNUSUAL_NAME}"), node_count)

    cluster = create_cluster(3, make_cluster)
    config_path = cluster.get_config_path(2)
    config_path.symlink_to(config_path.rename(cluster.directory / "managed.toml"))
    for name in (UNUSUAL_NAME, LATIN_1_NAME):
        path = cluster.directory / f"disk {name}"
        result = run_wutong("disk", "add", path, "--config", config_path, check=False)
        assert (result.returncode == 0) == (name == UNUSUAL_NAME), result.stderr
    path, = cluster.directory.glob("disk *")
    for command in (["drain", "--wait"], ["remove"]):
        run_wutong("disk", *command, path, "--config", config_path)
    assert config_path.is_symlink()

    mount = cluster.directory / (UNUSUAL_NAME + LATIN_1_NAME)
    run_wutong("umount", cluster.mounts[2])
    run_wutong("mount", mount, "--config", config_path)
    (mount / "frame").write_text("frame")
    run_wutong("umount", mount)
    assert (cluster.mounts[0] / "frame").read_text() == "frame"


@pytest.mark.parametrize("command", ["node run", "local down"])
def test_exit_code_reports_unsaved_writes(create_cluster, command):
    cluster = create_cluster(settings={"stop_timeout_seconds": 1})
    cluster.stop_node(2)
    process = subprocess.Popen([WUTONG, "node", "run", "--config", cluster.get_config_path(2)])
    run_wutong("node", "wait", "--config", cluster.get_config_path(2))
    (cluster.mounts[2] / "frame").write_bytes(b"old")
    # A child of the test's process would close a copy of the descriptor, and so wait for a flush.
    with subprocess.Popen(["sh", "-c", 'read -r line; exec "$@"', "sh", WUTONG, "local", "down",
                           cluster.directory], stdin=subprocess.PIPE) as shutdown:
        descriptor = write_without_closing(cluster.mounts[2] / "frame", b"new")
        cluster.kill_nodes(0, 1)
        if command == "node run":
            process.send_signal(signal.SIGTERM)
            process.wait(60)
    process.wait(60)
    get_errno(os.close, descriptor)
    assert (process if command == "node run" else shutdown).returncode == UNSAVED_WRITES_EXIT_CODE
