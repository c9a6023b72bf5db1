"""`wutong interrupted` has one entry for an incomplete file, and none for a complete one."""

import json
import os
import subprocess

from local_cluster import run_wutong, wait_until


def list_paths(mount):
    failures = json.loads(run_wutong("interrupted", mount, "--json").stdout)
    return [file["path"] for failure in failures for file in failure["files"]]


def test_file_that_one_node_has_recorded_twice_is_listed_once(cluster):
    peer, _, mount = cluster.mounts
    for name in ("frame", "frame", "last"):
        subprocess.run(["sh", "-c", 'exec 3>>"$0"; echo data >&3; kill -KILL $$', mount / name],
                       check=False)
        wait_until(lambda name=name: f"/{name}" in list_paths(peer))
    assert sorted(list_paths(peer)) == ["/frame", "/last"]


def test_stop_just_after_restart_leaves_no_complete_file_listed(create_cluster):
    cluster = create_cluster(4, disk_size="256M")
    with open(cluster.mounts[3] / "frame", "wb", buffering=0) as file:
        file.write(b"first")
        os.fsync(file)
        cluster.restart_node(3)
        file.write(b"second")
    cluster.stop_node(3)
    assert (cluster.mounts[0] / "frame").read_bytes() == b"firstsecond"
    assert list_paths(cluster.mounts[0]) == []
