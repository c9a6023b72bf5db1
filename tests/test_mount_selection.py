"""Commands act on the mount that their argument names, and a node only replaces its own."""

import json
import os
import subprocess

import pytest

from local_cluster import run_wutong
from posix_support import requires_root, run_command

pytestmark = requires_root


@pytest.fixture
def create_bind_mount(local_directory):
    targets = []

    def bind_directory(source, name):
        targets.append(local_directory / name)
        run_command("mount", "--mkdir", "--bind", source, targets[-1])
        return targets[-1]

    yield bind_directory
    for target in targets:
        subprocess.run(["umount", "--lazy", "--no-canonicalize", target], timeout=60)


def get_size(path):
    return json.loads(run_wutong("info", "--json", path).stdout)["size"]


def get_node_name(path):
    return json.loads(run_wutong("status", "--json", path).stdout)["this_node"]["name"]


def test_info_resolves_parents_and_links_within_bind_mount(cluster, create_bind_mount):
    mount = cluster.mounts[0]
    for name, size in (("first/file", 1), ("first/nested/file", 2), ("second/file", 3),
                       ("other/file", 4)):
        (mount / name).parent.mkdir(exist_ok=True)
        (mount / name).write_bytes(bytes(size))
    (mount / "first/link").symlink_to("nested")
    view = create_bind_mount(mount / "first", "view")
    create_bind_mount(mount / "second", "other")
    for name in ("file", "link/file", "nested/../file", "../other/file",
                 "nested/../../other/file"):
        assert get_size(view / name) == (view / name).stat().st_size, name


def test_symbolic_link_selects_node_of_its_target(cluster):
    (cluster.mounts[0] / "link").symlink_to(cluster.mounts[2])
    assert get_node_name(cluster.mounts[0] / "link") == "node2"
    assert get_node_name(cluster.mounts[0] / "../1") == "node1"


def test_restart_ignores_writable_bind_mount_of_root(create_cluster, local_directory,
                                                     create_bind_mount):
    cluster = create_cluster(settings={"2:mount_point": ""})
    options = ["--config", cluster.get_config_path(2)]
    mount = local_directory / "farm"
    run_wutong("mount", *options, mount)
    try:
        (mount / "frame").touch()
        view = create_bind_mount(mount, "export")
        assert "bind mount" in run_wutong("umount", view, check=False).stderr
        run_wutong("node", "stop", *options)
        run_wutong("node", "start", *options)
        assert os.listdir(mount) == ["frame"]
    finally:
        run_wutong("umount", mount)
