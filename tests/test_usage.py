"""`wutong du`, compared with walks of the same tree."""

import json
import os
import shutil
import stat
import time
from collections import Counter

import pytest

from local_cluster import WUTONG, run_wutong
from posix_support import NOBODY, requires_root, run_as_user, run_command

KEYS = ("bytes", "apparent_bytes", "file_count", "directory_count")


def query_usage(path, *options):
    return json.loads(run_wutong("du", path, "--json", *options).stdout)


def walk_tree(root):
    """Returns the totals of KEYS for each owner, with each inode counted once."""
    statuses = {path.lstat().st_ino: path.lstat() for path in [root, *root.rglob("*")]}
    owners = {}
    for status in statuses.values():
        is_directory = stat.S_ISDIR(status.st_mode)
        values = (512 * status.st_blocks, status.st_size, int(not is_directory), int(is_directory))
        owners.setdefault(status.st_uid, Counter()).update(dict(zip(KEYS, values)))
    return {uid: [totals[key] for key in KEYS] for uid, totals in owners.items()}


def assert_equals_walk(row, root):
    expected_owners = walk_tree(root)
    owners = {owner["uid"]: [owner[key] for key in KEYS] for owner in row["owners"]}
    assert owners == expected_owners
    assert [row[key] for key in KEYS] == [sum(column) for column in zip(*expected_owners.values())]


def write_files(directory, sizes, uid=0):
    directory.mkdir(parents=True)
    for index, size in enumerate(sizes):
        (directory / f"frame.{index}").write_bytes(b"x" * size)
        os.chown(directory / f"frame.{index}", uid, uid)


@requires_root
def test_every_row_equals_a_walk_directly_after_writes_of_peers(cluster):
    first, second, reader = cluster.mounts
    write_files(first / "show/sq1/shot", [0, 1, 5000, 70_000, 3_000_000], NOBODY)
    write_files(second / "show/sq2", [100] * 300, 1234)
    write_files(second / "cache", [20_000, 9])
    (first / "show/link").symlink_to("../cache")
    os.truncate(second / "cache/frame.0", 1 << 30)
    (first / "show/sq2/frame.7").rename(first / "cache/moved")
    (second / "show/sq1/shot").rename(second / "show/sq2/shot")
    with open(first / "cache/frame.1"):
        (first / "cache/frame.1").unlink()
        report = query_usage(reader, "--depth", "9")

    assert_equals_walk(report, reader)
    assert [row["path"] for row in report["directories"]] == [
        f"{reader}/{name}" for name in ("show", "show/sq2", "show/sq2/shot", "cache", "show/sq1")]
    for row in report["directories"]:
        assert_equals_walk(row, reader / row["path"])
    assert report["bytes"] == int(run_command("du", "-sB1", reader).split()[0])
    assert_equals_walk(query_usage(reader / "show/link"), reader / "cache")
    assert len(query_usage(reader)["directories"]) == 2
    assert query_usage(reader, "--depth", "0")["directories"] == []
    top = query_usage(reader / "show", "--top", "1")
    assert [row["path"] for row in top["directories"]] == [f"{reader}/show/sq2"]
    assert [owner["user"] for owner in top["owners"]] == ["nobody"]
    assert top["file_count"] == 305


def test_file_with_several_links_counts_once_in_each_tree_that_has_one(directories):
    root = directories[0]
    write_files(root / "a/deep", [10_000, 20_000], os.geteuid())
    for name in "bc":
        run_command("cp", "-al", root / "a", root / name)
    for directory in (root, root / "a", root / "c"):
        assert_equals_walk(query_usage(directory), directory)
    shutil.rmtree(root / "c")
    shutil.rmtree(root / "b")
    assert_equals_walk(query_usage(root)["directories"][0], root / "a")


def test_since_counts_changes_whatever_their_modification_time(directories):
    root = directories[0]
    write_files(root / "old", [9000], os.geteuid())
    time.sleep(3)
    start_time = time.time()
    write_files(root / "new", [9000, 9000], os.geteuid())
    os.utime(root / "new/frame.0", (0, 0))
    report = query_usage(root, "--since", f"{time.time() - start_time + 1.5:.1f} seconds")
    assert [(row["path"], row["file_count"]) for row in report["directories"]] == [
        (f"{root}/new", 2)]
    assert query_usage(root, "--since", "0.5d")["file_count"] == 3


@requires_root
def test_user_sees_no_name_that_a_listing_would_refuse(directories):
    root = directories[0]
    write_files(root / "private/secret", [9000])
    write_files(root / "public/shot", [9000])
    (root / "private").chmod(0o711)
    result = run_as_user(NOBODY, WUTONG, "du", root, "--depth", "5", "--json")
    assert "secret" not in result.stdout
    assert {row["path"]: row["file_count"] for row in json.loads(result.stdout)["directories"]} == {
        f"{root}/{name}": 1 for name in ("private", "public", "public/shot")}
    assert "Permission denied" in run_as_user(NOBODY, WUTONG, "du", root / "private").stderr


def test_names_stay_text(directories):
    for name in (b"1e3", b"a\nb\xff", "\u955c\u5934".encode()):
        os.mkdir(bytes(directories[0]) + b"/" + name)
    expected_paths = {f"{directories[0]}/{name}" for name in ("1e3", r"a\nb\xff", "\u955c\u5934")}
    assert {row["path"] for row in query_usage(directories[0])["directories"]} == expected_paths
    lines = run_wutong("du", directories[0]).stdout.splitlines()
    assert {line.split()[-1] for line in lines[2:5]} == expected_paths


@pytest.mark.parametrize("arguments, message", [
    (["--since", "12"], "is not an age"), (["--since=-1h"], "is not an age"),
    (["--since", "3M"], "is not an age"), (["--since", "nan h"], "is not an age"),
    (["--top", "0"], "--top"), (["--depth=-1"], "--depth")])
def test_bad_option_is_refused(directories, arguments, message):
    result = run_wutong("du", directories[0], *arguments, check=False)
    assert result.returncode != 0 and message in result.stderr and result.stdout == ""


def test_path_must_be_a_directory_of_a_mount(directories, tmp_path):
    (directories[0] / "file").touch()
    for path, message in [(directories[0] / "file", "Not a directory"), (tmp_path, "Wutong mount"),
                          (directories[0] / "absent", "No such file")]:
        result = run_wutong("du", path, check=False)
        assert result.returncode == 1 and message in result.stderr


def test_sum_is_whole_after_one_failure_and_an_error_after_two(create_cluster):
    cluster = create_cluster(5)
    write_files(cluster.mounts[4] / "shot", [9000] * 40, os.geteuid())
    cluster.kill_nodes(4)
    assert query_usage(cluster.mounts[0])["file_count"] == 40
    cluster.kill_nodes(3)
    cluster.wait_for_health("unavailable")
    result = run_wutong("du", cluster.mounts[0], check=False)
    assert result.returncode == 1 and "is unavailable" in result.stderr and result.stdout == ""
