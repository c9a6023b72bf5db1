"""wutong top, and the health of a full cluster."""

import json
import os
import subprocess

import pytest

from http_client import send_request
from local_cluster import run_wutong, wait_until

WRITER_UID = 54321


def test_top_names_node_user_process_and_directory_of_a_writer(cluster):
    directory = cluster.mounts[1] / "shot"
    directory.mkdir()
    # The file stays open, so only its writes show the directory.
    with open(directory / "frame", "wb") as file, subprocess.Popen(
            ["sh", "-c", "while echo line; do sleep 0.01; done"], stdout=file,
            user=WRITER_UID) as writer:
        expected = ("node1", WRITER_UID, ("node1", writer.pid, "sh"), "/shot")

        def get_busiest():
            top = json.loads(run_wutong("top", cluster.mounts[0], "--json").stdout)
            if not all(top.values()):
                return None
            process = top["processes"][0]
            return (top["nodes"][0]["name"], top["users"][0]["uid"],
                    (process["node"], process["pid"], process["name"]),
                    top["directories"][0]["path"])

        try:
            wait_until(lambda: get_busiest() == expected)
            wait_until(lambda: f"sh (pid {writer.pid} of {WRITER_UID} on node1)" in run_wutong(
                "top", cluster.mounts[2], "--by", "process").stdout)
            assert '"uid"' not in send_request(cluster.get_web_url(0), "/api/overview")[1]
        finally:
            writer.kill()
    rankings = json.loads(run_wutong("top", cluster.mounts[0], "--by", "node", "--rows", 2,
                                     "--json").stdout)
    assert list(rankings) == ["nodes"] and len(rankings["nodes"]) <= 2
    assert run_wutong("top", cluster.mounts[0], "--by", "rack", check=False).returncode != 0


def test_top_names_directory_of_a_reader(cluster):
    (cluster.mounts[0] / "textures").mkdir()
    (cluster.mounts[0] / "textures/bark").write_bytes(bytes(1 << 16))
    # The file stays open, so only its reads show the directory.
    with open(cluster.mounts[1] / "textures/bark", "rb", buffering=0) as file:
        def list_directories_after_read():
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            os.pread(file.fileno(), 1 << 16, 0)
            top = json.loads(run_wutong("top", cluster.mounts[0], "--json").stdout)
            return [directory["path"] for directory in top["directories"]]

        list_directories_after_read()  # The first query discards the counts of the set-up.
        wait_until(lambda: list_directories_after_read() == ["/textures"])


def test_full_cluster_is_degraded_until_files_are_deleted(create_cluster):
    cluster = create_cluster(2, disk_size="64M")
    path = cluster.mounts[0] / "filler"
    with pytest.raises(OSError), open(path, "wb", buffering=0) as file:
        while file.write(os.urandom(1 << 18)):
            os.fsync(file.fileno())
    wait_until(lambda: "CLUSTER_FULL" in str(cluster.get_status()["warnings"]))
    cluster.wait_for_health()
    assert cluster.get_status()["health"] == "degraded"
    path.unlink()
    wait_until(lambda: cluster.get_status()["health"] == "ok")
