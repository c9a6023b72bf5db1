"""Snapshots on real mounts, and the shell blocks of docs/snapshots.md."""

import errno
import json
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import WUTONG, is_waiting_for_reply, run_wutong, wait_until
from posix_support import MIB, get_errno, requires_root, run_as_user

pytestmark = requires_root

NOBODY = 65534
MANUAL = Path(__file__).parents[1] / "docs" / "snapshots.md"


@pytest.fixture
def snapshot_directory(cluster):
    directory = cluster.directory / "snapshots"
    directory.mkdir()
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=False, timeout=60)


def list_differences(source, copy):
    """Returns what a complete rsync would change in `copy`."""
    command = ["rsync", "-aHAXcin", "--delete", f"{source}/", f"{copy}/"]
    return subprocess.run(command, check=True, capture_output=True, timeout=60).stdout.splitlines()


def update_backup(farm, snapshot_directory, backup):
    """Turns a backup of the snapshot "old" into one of "new", as the manual does."""
    names = subprocess.run([WUTONG, "snapshot", "diff", farm, "old", "new", "--names", "-0"],
                           check=True, capture_output=True, timeout=60).stdout
    subprocess.run(["rsync", "-aHAX", "--ignore-times", "--from0", "--files-from=-",
                    "--delete-missing-args", "--force", f"{snapshot_directory}/new/", backup],
                   input=names, check=True, timeout=60)


def test_manual(cluster, snapshot_directory):
    farm, peer, _ = cluster.mounts
    backup = cluster.directory / "backup"
    dragon = peer / "assets" / "dragon"
    dragon.mkdir(parents=True)
    contents = {f"{index}.usd": os.urandom(index * 100) for index in range(100)}
    contents["large.usd"] = os.urandom(3 * MIB + 1)
    for name, data in contents.items():
        (dragon / name).write_bytes(data)
    (dragon / "latest").symlink_to("large.usd")
    os.setxattr(dragon / "7.usd", "user.color", b"red")

    paths = {"/farm": farm, "/snapshots": snapshot_directory, "/backup": backup,
             "/tmp/changes": cluster.directory / "changes"}
    for block in re.findall(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL):
        script = re.sub("|".join(paths), lambda match: str(paths[match[0]]), block)
        subprocess.run(["bash", "-ec", script.replace("wutong ", f"{WUTONG} ")], check=True,
                       timeout=120)

    assert {name: (dragon / name).read_bytes() for name in contents} == contents
    assert os.readlink(dragon / "latest") == "large.usd"
    assert os.getxattr(dragon / "7.usd", "user.color") == b"red"
    assert list_differences(snapshot_directory / "tuesday", backup) == []
    assert not (snapshot_directory / "monday").exists()
    assert run_wutong("fsck", farm).returncode == 0


def test_incremental_backup_equals_the_newer_snapshot(cluster, snapshot_directory):
    farm, peer, _ = cluster.mounts
    backup = cluster.directory / "backup"

    def run_script(script):
        subprocess.run(["bash", "-ec", script], cwd=peer, check=True, timeout=60)

    run_script("mkdir -p a/b to_file replaced/old gone/deep; echo 1 > a/b/f; echo 1 > to_directory;"
               "echo 1 | tee to_file/f gone/deep/f same_size linked '#name'; ln linked a/link")
    run_wutong("snapshot", "create", farm, "old")
    run_wutong("snapshot", "mount", farm, snapshot_directory)
    subprocess.run(["rsync", "-aHAX", f"{snapshot_directory}/old/", backup], check=True, timeout=60)
    run_script("mv a/b moved; rm -r to_file to_directory gone replaced; echo 2 > to_file;"
               "mkdir -p to_directory/d replaced/new; echo 2 | tee linked '#name' $'new\\nline';"
               "echo 2 > new; touch -r same_size new; mv new same_size; chmod 700 a")
    run_wutong("snapshot", "create", farm, "new")
    update_backup(farm, snapshot_directory, backup)
    assert list_differences(snapshot_directory / "new", backup) == []
    assert list_differences(snapshot_directory / "new", peer) == []


def test_mount_is_read_only_and_has_the_permissions_of_its_moment(cluster, snapshot_directory):
    farm = cluster.mounts[0]
    for name, mode in ("public", 0o644), ("private", 0o600), ("granted", 0o600):
        (farm / name).write_text(name)
        (farm / name).chmod(mode)
    subprocess.run(["setfacl", "-m", f"u:{NOBODY}:r", farm / "granted"], check=True, timeout=60)
    run_wutong("snapshot", "create", farm, "first")
    (farm / "private").chmod(0o644)
    run_wutong("snapshot", "create", farm, "second")
    run_wutong("snapshot", "mount", cluster.mounts[1], snapshot_directory)
    first = snapshot_directory / "first"

    def can_read(path):
        return run_as_user(NOBODY, "cat", path).returncode == 0

    assert [can_read(first / name) for name in ("public", "private", "granted")] == [1, 0, 1]
    assert can_read(snapshot_directory / "second" / "private")
    assert not (first / "public").samefile(snapshot_directory / "second" / "public")
    assert get_errno((first / "public").unlink) == errno.EROFS

    cluster.stop_node(1)
    cluster.start_node(1)
    wait_until(lambda: get_errno(os.listdir, first) != errno.EIO)
    with open(first / "private") as file:
        run_wutong("snapshot", "delete", farm, "first", "--wait")
        assert get_errno(file.read) == errno.ESTALE
    assert os.listdir(snapshot_directory) == ["second"]


def test_mount_is_made_and_read_during_a_restart_of_its_node(cluster, snapshot_directory):
    farm = cluster.mounts[0]
    contents = os.urandom(600_000)
    (farm / "frame").write_bytes(contents)
    run_wutong("snapshot", "create", farm, "first")
    with ThreadPoolExecutor(1) as executor:
        restart = executor.submit(cluster.restart_node, 0)
        while not restart.done():
            run_wutong("snapshot", "mount", farm, snapshot_directory)
            subprocess.run(["umount", "--lazy", snapshot_directory], check=True, timeout=60)
        restart.result()

        run_wutong("snapshot", "mount", farm, snapshot_directory)
        restart = executor.submit(cluster.restart_node, 0)
        while not restart.done():
            with open(snapshot_directory / "first" / "frame", "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                assert file.read() == contents
    restart.result()


def test_bad_requests_name_their_cause(cluster):
    farm = cluster.mounts[0]
    run_wutong("snapshot", "create", farm, "first")
    for arguments, cause in [(("create", farm, "first"), "exists"),
                             (("create", farm, "a/b"), "no snapshot name"),
                             (("delete", farm, "absent"), "no snapshot named"),
                             (("diff", farm, "first", "absent"), "no snapshot named"),
                             (("schedule", farm, "--hourly", "1000"), "at most"),
                             (("mount", farm, cluster.directory / "absent"), "No such file"),
                             (("mkdir-excluded", cluster.directory / "cache"), "not on a Wutong")]:
        result = run_wutong("snapshot", *arguments, check=False)
        assert result.returncode == 1 and cause in result.stderr, result.stderr
    result = run_as_user(NOBODY, shutil.copy(WUTONG, cluster.directory), "snapshot", "list", farm)
    assert "only for root" in result.stderr
    (snapshot,) = json.loads(run_wutong("snapshot", "list", farm, "--json").stdout)
    assert (snapshot["name"], snapshot["state"]) == ("first", "ready")

    assert "is not a number" in run_wutong("snapshot", "schedule", farm, "--daily", "",
                                           check=False).stderr
    assert "daily: 10\n" in run_wutong("snapshot", "schedule", farm, "--daily", "010").stdout


def test_inode_numbers_are_distinct_as_doubles(cluster, snapshot_directory):
    farm = cluster.mounts[0]
    for index in range(20):
        (farm / str(index)).touch()
    os.link(farm / "0", farm / "link")
    for name in ("first", "second", "third"):
        run_wutong("snapshot", "create", farm, name)
    run_wutong("snapshot", "mount", farm, snapshot_directory)
    numbers = {path: path.stat().st_ino for path in snapshot_directory.rglob("*")}
    assert max(numbers.values()) < 2**53 and len(set(numbers.values())) == 3 * 21
    first = snapshot_directory / "first"
    assert numbers[first / "0"] == numbers[first / "link"]
    assert all(entry.inode() == numbers[Path(entry)] for entry in os.scandir(first))


@pytest.mark.xfail(reason="all snapshots share one st_dev", strict=True, raises=AssertionError)
def test_unchanged_file_has_one_inode_number(cluster, snapshot_directory):
    farm = cluster.mounts[0]
    (farm / "frame").touch()
    for name in ("first", "second"):
        run_wutong("snapshot", "create", farm, name)
    run_wutong("snapshot", "mount", farm, snapshot_directory)
    assert len({path.stat().st_ino for path in snapshot_directory.glob("*/frame")}) == 1


def test_time_of_root_changes_with_its_entries(cluster, snapshot_directory):
    farm = cluster.mounts[0]
    run_wutong("snapshot", "mount", farm, snapshot_directory)
    for command in ("create", "delete"):
        old_time = snapshot_directory.stat().st_mtime_ns
        run_wutong("snapshot", command, farm, "first")
        wait_until(lambda: snapshot_directory.stat().st_mtime_ns != old_time)


def test_mount_refuses_other_users_if_the_node_does(create_cluster):
    cluster = create_cluster(settings={"allows_other_users": False})
    farm, directory = cluster.mounts[0], cluster.directory / "snapshots"
    directory.mkdir()
    (farm / "script").write_text("confidential")
    run_wutong("snapshot", "create", farm, "first")
    run_wutong("snapshot", "mount", farm, directory)
    try:
        assert (directory / "first/script").read_text() == "confidential"
        assert "Permission denied" in run_as_user(NOBODY, "cat", directory / "first/script").stderr
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True, timeout=60)


@pytest.mark.parametrize("script", ["echo 2 > notes", "chmod 751 ."])
def test_incremental_backup_keeps_hard_links_of_changed_root(cluster, snapshot_directory, script):
    farm, backup = cluster.mounts[0], cluster.directory / "backup"
    (farm / "assets").mkdir()
    (farm / "library").write_text("1")
    os.link(farm / "library", farm / "assets/library")
    run_wutong("snapshot", "create", farm, "old")
    subprocess.run(["bash", "-ec", script], cwd=farm, check=True, timeout=60)
    run_wutong("snapshot", "create", farm, "new")
    run_wutong("snapshot", "mount", farm, snapshot_directory)
    subprocess.run(["rsync", "-aHAX", f"{snapshot_directory}/old/", backup], check=True, timeout=60)
    update_backup(farm, snapshot_directory, backup)
    assert list_differences(snapshot_directory / "new", backup) == []


def test_dead_mount_is_replaced(cluster, snapshot_directory):
    farm = cluster.mounts[0]
    run_wutong("snapshot", "create", farm, "first")
    command = [WUTONG, "snapshot", "mount", "--foreground", farm, snapshot_directory]
    with subprocess.Popen(command) as server:
        wait_until((snapshot_directory / "first").exists)
        server.terminate()
    wait_until(lambda: get_errno(os.stat, snapshot_directory) == errno.ENOTCONN, 10)
    run_wutong("snapshot", "mount", farm, snapshot_directory)
    assert os.listdir(snapshot_directory) == ["first"]
    subprocess.run(["umount", "--lazy", snapshot_directory], check=True, timeout=60)
    assert os.listdir(snapshot_directory) == []


def test_stalled_reader_can_be_killed(cluster, snapshot_directory):
    run_wutong("snapshot", "create", cluster.mounts[0], "first")
    run_wutong("snapshot", "mount", cluster.mounts[0], snapshot_directory)
    directory = os.open(snapshot_directory / "first", os.O_PATH)
    with cluster.keep_nodes_paused(0):
        reader = subprocess.Popen(["cat", f"/proc/self/fd/{directory}/frame"], pass_fds=[directory])
        wait_until(lambda: is_waiting_for_reply(reader.pid))
        # The server takes requests in order, so it has read the reader's after this one.
        os.statvfs(directory)
        reader.kill()
        reader.wait(30)
    os.close(directory)
