"""`wutong status`, `df`, `info`, `stats`, `doctor`, progress bars and help texts."""

import json
import os
import re
import shutil
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import WUTONG, run_on_terminal, run_wutong, wait_until
from posix_support import NOBODY, encode_acl, requires_root, run_as_user

ARTISTS_GID = 4242


def query_json(*arguments, **options):
    return json.loads(run_wutong(*arguments, "--json", **options).stdout)


def list_problems(*selector):
    """Returns the checks of `doctor` that are not ok, by name."""
    result = run_wutong("doctor", *selector, "--json", check=False)
    problems = {check["check"]: check for check in json.loads(result.stdout)
                if check["outcome"] != "ok"}
    assert all(check["remedy"] for check in problems.values())
    assert result.returncode == any(check["outcome"] == "failed" for check in problems.values())
    return problems


def test_every_command_has_example_in_help():
    commands = [[]]
    for command in commands:
        help_text = run_wutong(*command, "--help").stdout
        listing = help_text.partition("\nSubcommands:\n")[2].split("\n\n")[0]
        names = re.findall(r"^  ([a-z][a-z-]*)", listing, re.MULTILINE)
        commands += [[*command, name] for name in names]
        assert names or re.search(r"Examples?:\s.*wutong ", help_text), command
    assert ["node", "list"] in commands


def test_status_and_doctor_explain_failures(create_cluster):
    cluster = create_cluster(5)
    assert cluster.get_status()["warnings"] == []
    assert list_problems(cluster.mounts[4]).keys() <= {"disk"}

    (cluster.mounts[4] / "frame").write_bytes(b"x")
    time.sleep(1)  # The log is written home, so the entry survives both replicas of the log.
    replicas = query_json("info", cluster.mounts[4] / "frame")["inode_group"]["replicas"]
    assert replicas[0] == {"node": "node4", "state": "complete"}
    cluster.kill_nodes(4, int(replicas[1]["node"][4:]))
    live_index = next(index for index in range(4) if f"node{index}" != replicas[1]["node"])
    mount = cluster.mounts[live_index]
    wait_until(lambda: "GROUPS_UNAVAILABLE" in run_wutong("status", mount).stdout)
    text = run_wutong("status", mount).stdout
    assert text.split()[:3] == ["health", "unavailable", "GROUPS_UNAVAILABLE"]
    assert re.search(r"remedy: start 2 nodes \(.*node4", text)
    assert len(text.splitlines()) <= 24
    assert list_problems(mount)["GROUPS_UNAVAILABLE"]["outcome"] == "failed"
    info = query_json("info", mount / "frame")
    assert "no replica of group" in info["error"]
    assert {entry["node"]: entry["state"] for entry in info["inode_group"]["replicas"]} == {
        entry["node"]: "absent" for entry in replicas}

    (cluster.get_node_directory(4) / "credentials").chmod(0o644)
    problems = list_problems(cluster.mounts[4])
    assert "wutong node start" in problems["process"]["remedy"]
    assert "chmod 600" in problems["credentials"]["remedy"]
    assert problems["mount"]["outcome"] == "failed"


def answer_only_ping(server):
    """Serves the two requests of `doctor`, and closes the connection of the second."""
    for _ in range(2):
        with server.accept()[0] as connection:
            if b"ping" in connection.recv(4096):
                connection.sendall(b'{"result": {"is_ready": true}}')


def test_doctor_fails_if_status_query_fails(cluster, monkeypatch):
    monkeypatch.chdir(cluster.directory / "node/0")  # A socket's path has at most 107 bytes.
    os.rename("admin.sock", "node.sock")
    try:
        with socket.socket(socket.AF_UNIX) as server:
            server.bind("admin.sock")
            server.listen()
            threading.Thread(target=answer_only_ping, args=(server,), daemon=True).start()
            result = run_wutong("doctor", cluster.mounts[0], "--json", check=False)
    finally:
        os.rename("node.sock", "admin.sock")
    failed = [check["check"] for check in json.loads(result.stdout) if check["outcome"] == "failed"]
    assert (result.returncode, failed) == (1, ["cluster"])


def test_doctor_names_configuration_errors(tmp_path):
    path = tmp_path / "wutong.toml"
    assert "wutong init" in list_problems("--config", path)["configuration"]["remedy"]
    path.write_text("colour = 1\n")
    assert "colour" in list_problems("--config", path)["configuration"]["detail"]


def test_df_stats_and_watch_modes_follow_writes(cluster):
    mount = cluster.mounts[0]
    with subprocess.Popen([WUTONG, "stats", mount, "--watch", "--json"],
                          stdout=subprocess.PIPE) as watcher:
        try:
            assert json.loads(watcher.stdout.readline())["per_second"]["publishes"] == 0
            (mount / "frame").write_bytes(os.urandom(32 << 20))
            rates = next(rates for rates in map(json.loads, watcher.stdout)
                         if rates["operations"]["close"]["per_second"] > 0)
        finally:
            watcher.kill()
    assert rates["per_second"]["publishes"] > 0 and rates["operations"]["close"]["p50_seconds"] > 0
    assert len(run_wutong("stats", mount, "--watch", "--count", 1).stdout.splitlines()) == 2
    wait_until(lambda: query_json("df", mount)["files"]["used_bytes"] >= 32 << 20)
    space = query_json("df", mount)
    assert space["raw"]["used_bytes"] == sum(disk["used_bytes"] for disk in space["disks"])
    assert space["raw"]["used_bytes"] >= 64 << 20
    with subprocess.Popen([WUTONG, "status", mount, "--watch", "--json"],
                          stdout=subprocess.PIPE) as watcher:
        lines = [watcher.stdout.readline() for _ in range(2)]
        watcher.kill()
    assert [json.loads(line)["health"] for line in lines] == ["ok", "ok"]


def test_progress_bars_appear_only_on_terminal(cluster):
    mount = cluster.mounts[0]
    (mount / "frame").write_bytes(os.urandom(32 << 20))
    assert run_wutong("fsck", mount).stderr == ""
    assert re.search(r"scanning \[[#-]+\] +\d+% \d+/48 groups", run_on_terminal("fsck", mount))
    assert "draining [" in run_on_terminal("node", "drain", "node0", mount, "--wait")
    nodes = {node["name"]: node for node in query_json("node", "list", mount)}
    assert nodes["node0"]["replica_count"] == 0


def test_info_resolves_paths_and_lists_replicas(cluster):
    directory = cluster.mounts[1] / "shot"
    directory.mkdir()
    for index in range(200):
        (directory / f"frame{index}").touch()
    (directory / "large").write_bytes(os.urandom(1 << 20) * 70)
    (cluster.mounts[1] / "link").symlink_to("shot")
    (directory / "absolute").symlink_to(cluster.mounts[2] / "shot")

    mount = cluster.mounts[0]
    for path in ("shot/large", "link/large", "link/../shot/./absolute/large", "../2/link/large"):
        info = query_json("info", f"{mount}/{path}")
        assert (info["path"], info["size"]) == ("/shot/large", 70 << 20)
        assert info["locks"][-1]["holders"][0]["node"] == "node1"  # No lock was revoked.
        assert "X" in info["locks"][-1]["holders"][0]["modes"]
    assert info["inode"] == (directory / "large").stat().st_ino
    assert sum(group["bytes"] for group in info["data_groups"]) == 70 << 20
    assert all(len(group["replicas"]) == 2 for group in info["data_groups"])
    assert query_json("info", mount / "link")["type"] == "symlink"
    assert query_json("info", mount)["path"] == "/"
    for path, expected_message in [("shot/absent", "No such file"), ("shot/large/x", "Not a dir")]:
        assert expected_message in run_wutong("info", mount / path, check=False).stderr


def test_info_names_the_node_that_blocks_a_file(create_cluster):
    cluster = create_cluster(4, settings={"3:has_disk": False})
    (cluster.mounts[3] / "frame").write_bytes(b"pixels")
    query_json("info", cluster.mounts[0] / "frame")
    cluster.pause_node(3)
    with ThreadPoolExecutor() as executor:
        read = executor.submit((cluster.mounts[1] / "frame").read_bytes)
        text = run_wutong("info", cluster.mounts[1] / "frame").stdout
        assert re.search(r"holders node3 \(X.*BLOCKING.*\n  waiters node1", text), text
        assert read.result(timeout=60) == b"pixels"
    cluster.resume_node(3)


@requires_root
def test_info_reveals_exactly_what_stat_reveals(cluster):
    program = shutil.copy(WUTONG, cluster.directory)
    mount = cluster.mounts[0]

    # Each is a mode, an owner, and optionally an ACL entry (tag, permissions, id) and its mask.
    cases = [(0o700, 0), (0o711, 0), (0o744, 0), (0o710, 0), (0o701, 0), (0o100, NOBODY),
             (0o677, NOBODY), (0o700, 0, (2, 1, NOBODY), 1),
             (0o701, 0, (2, 4, NOBODY), 5), (0o700, 0, (2, 1, NOBODY), 4),
             (0o700, 0, (8, 1, NOBODY), 1), (0o701, 0, (8, 4, NOBODY), 5)]
    outcomes = set()
    for index, (mode, owner, *acl) in enumerate(cases):
        directory = mount / str(index)
        directory.mkdir()
        (directory / "present").touch()
        os.chown(directory, owner, ARTISTS_GID)
        directory.chmod(mode)
        if acl:
            entries = sorted([(1, 7, -1), (4, 0, -1), acl[0], (16, acl[1], -1), (32, mode & 7, -1)])
            os.setxattr(directory, "system.posix_acl_access", encode_acl(*entries))
        for groups in ([], [ARTISTS_GID]):
            is_allowed = run_as_user(NOBODY, "stat", directory / "present",
                                     groups=groups).returncode == 0
            outcomes.add(is_allowed)
            for name in ("present", "absent"):
                result = run_as_user(NOBODY, program, "info", directory / name, groups=groups)
                assert ("Permission denied" not in result.stderr) == is_allowed, (index, groups)
                assert bool(result.stdout) == (is_allowed and name == "present")
    assert outcomes == {False, True}

    assert "permission denied" in run_as_user(NOBODY, program, "web", mount).stderr
    assert run_as_user(NOBODY, program, "info", mount).returncode == 0
    mount.parent.chmod(0o700)
    assert "Permission denied" in run_as_user(NOBODY, program, "info", mount).stderr
