"""The steps of docs/deployment.md, with one loopback address for each machine."""

import json
import os
import random
import shutil
import signal
import subprocess

import pytest

import local_cluster
from local_cluster import (LAST_RELEASE, WUTONG, is_process_running, publish_files, run_wutong,
                           verify_files, wait_until)
from posix_support import requires_release


class Machine:
    def __init__(self, directory, name, host):
        self.directory = directory
        self.name = name
        self.host = host
        self.mount = directory / "farm"
        self.config_path = directory / "etc/wutong.toml"

    def run_command(self, *arguments, **options):
        return run_wutong(*arguments, "--config", self.config_path, **options)

    def configure_node(self, command, *arguments, **options):
        return self.run_command(
            command, "--address", self.host, "--name", self.name, "--disk-size", "1G",
            "--mount", self.mount, "--set", f"data_directory={self.directory}/data",
            "--set", f"runtime_directory={self.directory}/run", *arguments, **options)

    def join_cluster(self, member, *arguments):
        self.configure_node("join", *arguments, input=member.run_command("token").stdout)
        self.run_command("node", "start")

    def kill_node(self):
        pid_path = self.directory / "run/pid"
        if not pid_path.exists():
            return
        pid = int(pid_path.read_text())
        pid_path.unlink()
        if is_process_running(pid):
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: not is_process_running(pid))
        run_wutong("umount", self.mount, check=False)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def wait_for_nodes(self, expected_states, expected_health="ok"):
        def has_expected_status():
            status = self.get_status()
            states = {node["name"]: node["state"] for node in status.get("nodes", [])}
            return states == expected_states and expected_health in (None, status["health"])

        wait_until(has_expected_status)

    def wait_until_voting(self):
        wait_until(lambda: "is voting" in (self.directory / "run/log").read_text())


@pytest.fixture
def machines(local_directory):
    subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    machines = [Machine(local_directory / name, name, f"{subnet}.{index + 1}")
                for index, name in enumerate("abcde")]
    yield machines
    for machine in machines:
        machine.kill_node()
    for path in sorted(local_directory.glob("*/run/log")):
        print(f"--- {path}", path.read_text(errors="replace"), sep="\n")


def create_three_node_cluster(machines):
    machines[0].configure_node("init")
    machines[0].run_command("node", "start")
    for machine in machines[1:3]:
        machine.join_cluster(machines[0])
    machines[0].wait_for_nodes(dict.fromkeys("abc", "up"))
    for machine in machines[:3]:
        machine.wait_until_voting()


def test_ephemeral_node_is_deleted_with_its_key(machines):
    a, b, c, d, e = machines
    retention = ("--set", "ephemeral_retention_seconds=3")
    a.configure_node("init", *retention)
    a.run_command("node", "start")
    d.configure_node("join", "--ephemeral", input=a.run_command("token").stdout)
    for machine in (b, c):
        machine.join_cluster(a, *retention)
    d.run_command("node", "start")
    a.wait_for_nodes(dict.fromkeys("abcd", "up"))
    assert [node["name"] for node in a.get_status()["nodes"] if node["is_controller"]] == [*"abc"]
    files = publish_files(d.mount, "frame")
    assert "ephemeral" in d.run_command("disk", "add", d.directory / "disk", check=False).stderr
    assert "is_ephemeral" in e.configure_node(
        "join", "--ephemeral", "--set", "is_controller=true", input=a.run_command("token").stdout,
        check=False).stderr

    d.kill_node()
    a.wait_for_nodes(dict.fromkeys("abc", "up"))
    assert "no node named" in a.run_command("node", "remove", "d", check=False).stderr
    verify_files(b.mount, files)
    d.run_command("node", "rekey", input=a.run_command("token").stdout)
    d.run_command("node", "start")
    a.wait_for_nodes(dict.fromkeys("abcd", "up"))
    verify_files(d.mount, files)


def test_ephemeral_token_adds_only_ephemeral_nodes(machines):
    a, b, c, d, e = machines
    a.configure_node("init")
    a.run_command("node", "start")
    for machine in (b, c):
        machine.join_cluster(a)
    a.wait_for_nodes(dict.fromkeys("abc", "up"))
    token = a.run_command("token", "--ephemeral").stdout
    for arguments in ([], ["--set", "is_controller=true"], ["--set", "is_controller=false"]):
        result = d.configure_node("join", *arguments, input=token, check=False)
        assert "only ephemeral nodes" in result.stderr

    c.run_command("node", "stop")
    a.wait_for_nodes({"a": "up", "b": "up", "c": "down"}, expected_health=None)
    result = c.run_command("node", "rekey", input=token, check=False)
    assert "only ephemeral nodes" in result.stderr
    e.name = c.name
    assert "permanent node" in e.configure_node("join", "--ephemeral", input=token,
                                                check=False).stderr
    c.run_command("node", "start")

    d.configure_node("join", "--ephemeral", input=token)
    d.run_command("node", "rekey", input=token)
    d.run_command("node", "start")
    a.wait_for_nodes(dict.fromkeys("abcd", "up"))
    assert "only a controller" in d.run_command("token", check=False).stderr


@pytest.mark.parametrize("is_ephemeral", [True, False])
def test_paused_node_resumes_after_its_deletion(machines, is_ephemeral):
    a, b, c, d, _ = machines
    retention = ("--set", "ephemeral_retention_seconds=3")
    a.configure_node("init", *retention)
    a.run_command("node", "start")
    for machine in (b, c):
        machine.join_cluster(a, *retention)
    d.join_cluster(a, "--ephemeral" if is_ephemeral else "--set=has_disk=false")
    files = publish_files(d.mount, "frame")
    pid = int((d.directory / "run/pid").read_text())
    os.kill(pid, signal.SIGSTOP)
    if not is_ephemeral:
        wait_until(lambda: a.run_command("node", "remove", "d", check=False).returncode == 0)
    a.wait_for_nodes(dict.fromkeys("abc", "up"))
    verify_files(b.mount, files)
    os.kill(pid, signal.SIGCONT)

    call = subprocess.run(["mkdir", d.mount / "shot"], capture_output=True, timeout=60)
    assert b"not connected" in call.stderr
    wait_until(lambda: not is_process_running(pid))
    assert "wutong node rekey" in (d.directory / "run/log").read_text()


@requires_release(LAST_RELEASE)
def test_controller_restored_with_its_earlier_release_gets_no_later_map(machines, monkeypatch):
    a, b, c = machines[:3]
    backup_directory = a.directory.with_name("backup")

    def start_nodes(program, *started_machines):
        monkeypatch.setattr(local_cluster, "WUTONG", program)
        for machine in started_machines:
            machine.run_command("node", "start")

    def copy_system_disk(source_directory, target_directory):
        for name in ("etc", "data"):
            shutil.rmtree(target_directory / name, ignore_errors=True)
            shutil.copytree(source_directory / name, target_directory / name)

    def has_old_controller_met_a_later_map():
        return any("upgrade the controllers" in log or "restoring a node's map" in log
                   for log in [(machine.directory / "run/log").read_text() for machine in (a, b)])

    monkeypatch.setattr(local_cluster, "WUTONG", LAST_RELEASE)
    a.configure_node("init", "--set", "has_disk=false", "--set", "initial_storage_node_count=2")
    start_nodes(LAST_RELEASE, a)
    for machine in (b, c):
        machine.join_cluster(a, "--set", "is_controller=false", "--set", "stop_timeout_seconds=2")
    a.wait_for_nodes(dict.fromkeys("abc", "up"))
    for machine in (c, b, a):
        machine.run_command("node", "stop", "--force")
    copy_system_disk(a.directory, backup_directory)

    start_nodes(WUTONG, a, b, c)
    a.wait_for_nodes(dict.fromkeys("abc", "up"))
    wait_until(lambda: not run_wutong("quota", "set", b.mount, "--size=1G", check=False).returncode)
    for machine in (c, b, a):
        machine.run_command("node", "stop", "--force")
    copy_system_disk(backup_directory, a.directory)
    start_nodes(LAST_RELEASE, a)
    start_nodes(WUTONG, b, c)
    wait_until(has_old_controller_met_a_later_map)
    assert "restoring a node's map" not in (a.directory / "run/log").read_text()
    a.kill_node()

    start_nodes(WUTONG, a)
    b.wait_for_nodes(dict.fromkeys("abc", "up"))
    assert len(json.loads(run_wutong("quota", "list", b.mount, "--json").stdout)) == 1


def test_cluster_grows_and_survives_replacement_of_first_controller(machines):
    a, b, c, d, e = machines
    create_three_node_cluster(machines)
    files = publish_files(a.mount, "first")
    d.join_cluster(c, "--set", "has_disk=false")
    verify_files(d.mount, files)
    nodes = json.loads(run_wutong("node", "list", d.mount, "--json").stdout)
    assert {node["name"] for node in nodes if node["is_controller"]} == set("abc")

    a.kill_node()
    b.wait_for_nodes(dict.fromkeys("bcd", "up") | {"a": "down"}, expected_health=None)
    wait_until(lambda: b.run_command("node", "remove", "a", check=False).returncode == 0)
    e.join_cluster(b)
    e.wait_for_nodes(dict.fromkeys("bcde", "up"))
    e.wait_until_voting()

    b.kill_node()  # The quorum now needs the replacement.
    files |= publish_files(d.mount, "second")
    verify_files(e.mount, files)


def test_controller_takes_over_after_loss_of_etcd_majority(machines):
    a, b, c = machines[:3]
    create_three_node_cluster(machines)
    files = publish_files(a.mount, "frame")
    for machine in (a, b, c):
        machine.kill_node()
    for machine in (a, c):
        shutil.rmtree(machine.directory / "data/etcd")
    b.run_command("node", "take-over", "--other-controllers-are-lost")
    for machine in (b, a, c):
        machine.run_command("node", "start")
    a.wait_for_nodes(dict.fromkeys("abc", "up"))
    verify_files(c.mount, files)


def test_addresses_may_be_host_names(machines):
    first_port = random.randrange(20_000, 32_000)
    for index, machine in enumerate(machines):
        machine.host = f"LocalHost:{first_port + 10 * index}"
    create_three_node_cluster(machines)
    a, b, c = machines[:3]
    assert a.get_status()["nodes"][0]["address"] == f"localhost:{first_port}"
    a.kill_node()  # The two others need each other's etcd member.
    verify_files(c.mount, publish_files(b.mount, "frame"))


def test_node_unmounts_mounts_and_restarts(machines):
    a, b = machines[:2]
    create_three_node_cluster(machines)
    files = publish_files(a.mount, "frame")
    assert "already mounted" in a.run_command("mount", a.directory / "x", check=False).stderr
    run_wutong("umount", a.mount)
    assert os.listdir(a.mount) == []
    files |= publish_files(b.mount, "later")
    other_mount = a.directory / "with space, comma"
    a.run_command("mount", other_mount)
    verify_files(other_mount, files)
    assert run_wutong("status", other_mount).stdout.split()[:2] == ["health", "ok"]

    a.run_command("node", "stop")
    with pytest.raises(OSError, match="not connected"):
        os.listdir(other_mount)
    run_wutong("umount", other_mount)
    assert os.listdir(other_mount) == []
    a.run_command("node", "start")
    verify_files(a.mount, files)


def test_setup_refusals_change_nothing(machines):
    a, b = machines[:2]
    a.configure_node("init")
    token = a.run_command("token").stdout
    a.run_command("node", "start")
    a.wait_for_nodes({"a": "up"}, expected_health="unavailable")
    credentials = (a.directory / "etc/credentials").read_text()
    assert "nothing was changed" in a.configure_node("init", check=False).stderr
    assert (a.directory / "etc/credentials").read_text() == credentials
    assert "still running" in a.run_command("node", "start", check=False).stderr

    assert "damaged" in b.configure_node("join", input=token[:-5], check=False).stderr
    b.name = "a"
    assert 'has node "a"' in b.configure_node("join", input=token, check=False).stderr
    assert not b.directory.exists()

    c, d = machines[2:4]
    c.join_cluster(a)
    a.wait_for_nodes(dict.fromkeys("ac", "up"), expected_health=None)
    d.host = f"{c.host}:7410"
    assert "failure_domain" in d.configure_node("join", input=token, check=False).stderr
    d.configure_node("join", "--set", "failure_domain=c", input=token)
    wait_until(lambda: "NODE_NEVER_STARTED" in str(a.get_status()["warnings"]))
