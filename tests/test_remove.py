"""`wutong rm`, and the ioctl with which it unlinks a batch of files."""

import errno
import fcntl
import os
import resource
import shutil
import subprocess
import time

import pytest

from local_cluster import WUTONG, run_on_terminal, run_wutong, wait_until
from posix_support import NOBODY, requires_root, run_as_user

BATCH_SIZE = 16000
UNLINK_BATCH_COMMAND = 1 << 30 | BATCH_SIZE << 16 | 0xd7 << 8 | 1


def create_files(directory, count):
    directory.mkdir(parents=True)
    for index in range(count):
        (directory / f"frame.{index}").touch()


def unlink_batch(directory, names):
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        batch = bytearray("\0".join(names).encode().ljust(BATCH_SIZE, b"\0"))
        return fcntl.ioctl(descriptor, UNLINK_BATCH_COMMAND, batch)
    finally:
        os.close(descriptor)


def test_tree_disappears_on_every_node_and_link_targets_stay(cluster):
    writer, remover, reader = cluster.mounts
    create_files(writer / "tree/shot/frames", 300)
    create_files(writer / "kept", 1)
    for index in range(70):
        (writer / "tree" / f"{index:x>255}").touch()
    (writer / "tree/line\nbreak").touch()
    (writer / "tree/link").symlink_to("../kept")
    (writer / "link").symlink_to("kept")
    os.link(writer / "kept/frame.0", writer / "tree/shot/frames/hard-link")
    for mount in cluster.mounts:
        assert (mount / "kept/frame.0").stat().st_nlink == 2

    result = run_wutong("rm", "-r", remover / "tree", remover / "link")

    assert result.stderr == ""
    assert cluster.get_metrics(1)["fuse_unlink_requests_total"] < 20
    for mount in (remover, reader, writer):
        assert os.listdir(mount) == ["kept"]
        assert (mount / "kept/frame.0").stat().st_nlink == 1
    run_wutong("fsck", reader)


def test_dangerous_and_absent_paths_are_refused(cluster):
    mount = cluster.mounts[0]
    create_files(mount / "shot", 1)
    for arguments, message in [(["-r", mount], "mount point"), ([mount / "shot"], "add -r"),
                               (["-r", f"{mount}/shot/."], "refusing"),
                               (["-r", f"{mount}/shot/.."], "refusing"),
                               (["-r", mount / "shot", mount / "absent"], "No such file")]:
        result = run_wutong("rm", *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert os.listdir(mount / "shot") == ["frame.0"]


def test_progress_bar_appears_on_terminal(tmp_path):
    create_files(tmp_path / "tree", 99)
    assert "removing [" in run_on_terminal("rm", "-r", tmp_path / "tree")
    assert os.listdir(tmp_path) == []


def test_batch_needs_preceding_unlink_and_invalidates_cached_names(cluster):
    directory, other_directory = cluster.mounts[0] / "shot", cluster.mounts[0] / "other"
    create_files(directory, 10)
    create_files(other_directory, 1)
    (other_directory / "frame.0").unlink()
    with pytest.raises(PermissionError):
        unlink_batch(directory, ["frame.1"])

    (directory / "frame.0").unlink()
    time.sleep(0.3)  # Entries of an older directory get timeouts.
    for _ in range(5):
        assert (directory / "frame.1").exists()
    assert unlink_batch(directory, ["frame.1", "absent", "..", "../other"]) == 1
    assert not (directory / "frame.1").exists()
    with pytest.raises(PermissionError):
        unlink_batch(directory, ["frame.2"])

    (directory / "frame.2").unlink()
    with pytest.raises(OSError) as error:
        unlink_batch(directory, ["frame.3"] * 257)
    assert error.value.errno == errno.E2BIG


@requires_root
def test_permissions_of_caller_are_enforced(cluster):
    tree = cluster.mounts[0] / "tree"
    for name, mode in (("writable", 0o777), ("protected", 0o755), ("sticky", 0o1777)):
        create_files(tree / name, 100)
        (tree / name).chmod(mode)
    tree.chmod(0o777)
    for index in range(10, 100):
        os.chown(tree / f"sticky/frame.{index}", NOBODY, NOBODY)

    result = run_as_user(NOBODY, shutil.copy(WUTONG, cluster.directory), "rm", "-r", tree)

    assert result.returncode == 1 and "110 entries could not be removed" in result.stderr
    assert {path.name: len(os.listdir(path)) for path in tree.iterdir()} == {
        "protected": 100, "sticky": 10}


@requires_root
def test_read_only_mounts_and_nested_mounts_are_respected(cluster):
    mount = cluster.mounts[0]
    create_files(mount / "tree/nested", 0)
    create_files(mount / "kept", 100)
    script = ('mount --bind -o ro kept tree/nested; ! "$0" rm -r tree/nested/frame.0; '
              'mount --bind . "$1"; mount -o remount,bind,ro "$1"; "$0" rm -r "$1/kept"; '
              'mount -o remount,bind,rw tree/nested; "$0" rm -r tree')
    view = cluster.directory / "view"
    view.mkdir()
    result = subprocess.run(["unshare", "--mount", "sh", "-c", script, WUTONG, view], cwd=mount,
                            capture_output=True, text=True, timeout=60)
    assert result.stderr.count("Read-only file system") == 101
    assert "cross-device" in result.stderr
    assert len(os.listdir(mount / "kept")) == 100


def list_paths(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*"))


def test_older_than_removes_exactly_what_its_dry_run_prints(directories):
    root = directories[0] / "cache"
    for name in ("old", "mixed", "recent/old"):
        create_files(root / name, 2)
    (root / "new").mkdir()
    (root / "old/link").symlink_to("../mixed/frame.1")
    kept_names = ["mixed/frame.1", "new", "recent"]
    for name in {".", *list_paths(root)} - set(kept_names):
        os.utime(root / name, (time.time() - 8 * 86400,) * 2, follow_symlinks=False)
    os.utime(root / "mixed/frame.1", (time.time() - 6 * 86400,) * 2)
    all_names = list_paths(root)

    printed_paths = run_wutong("rm", "-rn", "--older-than", "7 days", root).stdout.splitlines()
    assert list_paths(root) == all_names
    run_wutong("rm", "-r", "--older-than", "1w", root)

    assert list_paths(directories[1] / "cache") == ["mixed", *kept_names]
    assert sorted(printed_paths) == [f"{root}/{name}" for name in all_names
                                     if name not in ["mixed", *kept_names]]
    os.utime(root / "new", (0, 0))
    run_wutong("rm", "-r", "--older-than", "1w", root / "new")
    assert (root / "new").is_dir()


@pytest.mark.parametrize("uses_input", [False, True])
def test_list_is_unlinked_in_batches(cluster, uses_input):
    for name in "ab":
        create_files(cluster.mounts[1] / name, 200)
    paths = [f"{cluster.mounts[0]}/{name}/frame.{index}"
             for index in range(1, 200) for name in "ab"]
    if uses_input:
        run_wutong("rm", "--stdin", "-0", input="\0".join(paths) + "\0")
    else:
        run_wutong("rm", *paths)
    metrics = cluster.get_metrics(0)
    assert metrics["fuse_unlink_requests_total"] + metrics["fuse_lookup_requests_total"] < 40
    assert list_paths(cluster.mounts[2]) == ["a", "a/frame.0", "b", "b/frame.0"]


@pytest.mark.parametrize("text, expected_names", [
    ("\ufeffa\r\n\r\nb c\r\n", ["d", "d\r"]), ("a\n\nb c\n", ["d", "d\r"]),
    ("d\r\na\n", ["b c", "d"])])
def test_list_may_come_from_an_editor(directories, text, expected_names):
    for name in ("a", "b c", "d", "d\r"):
        (directories[0] / name).touch()
    run_wutong("rm", "--stdin", input=text, cwd=directories[0])
    assert list_paths(directories[0]) == expected_names


def test_list_continues_after_errors_unless_its_format_is_wrong(directories):
    create_files(directories[0] / "shot", 2)
    for options, text, message in [
            (["--stdin"], "shot/frame.0\nshot/frame.1\0", "add -0"),
            ([], "shot/frame.0", "--stdin"),
            (["--stdin", "--older-than", "7"], "shot/frame.0", "is not an age"),
            (["--stdin"], "absent/frame\nshot\nshot/frame.1\n", "2 entries could not be removed")]:
        result = run_wutong("rm", *options, input=text, cwd=directories[0], check=False)
        assert result.returncode != 0 and message in result.stderr
    assert list_paths(directories[0]) == ["shot", "shot/frame.0"]


@pytest.mark.parametrize("options, terminator", [([], "\n"), ([], "\r\n"), (["-0"], "\0")])
def test_truncated_list_deletes_no_other_path(tmp_path, options, terminator):
    create_files(tmp_path / "shots/010", 2)
    (tmp_path / "shots/010/frame.1.tmp").touch()
    (tmp_path / "link").symlink_to("shots")
    expected_paths = list_paths(tmp_path)
    for path in ("shots/010/frame.1.tmp", "link/010/frame.1.tmp"):
        for length in range(1, len(path)):
            (tmp_path / "first").touch()
            result = run_wutong("rm", "-r", "--stdin", *options, cwd=tmp_path, check=False,
                                input=f"first{terminator}{path[:length]}")
            assert list_paths(tmp_path) == expected_paths, path[:length]
            assert result.returncode == 1 and "follows it" in result.stderr


def test_truncated_line_of_removed_file_deletes_no_other_file(tmp_path):
    (tmp_path / "frame.1").touch()
    run_wutong("rm", "--stdin", cwd=tmp_path, check=False, input="frame.1.tmp\n"[:7])
    assert (tmp_path / "frame.1").exists()


@pytest.mark.parametrize("text, names, expected_names", [
    ("a\r\nb\r\n", ["a", "a\r", "b"], ["a", "a\r"]),
    ("\ufeffa\nb\n", ["a", "\ufeffa", "b"], ["a", "\ufeffa"]),
    ("a\r\nb\n", ["a", "b"], ["a"])])
def test_ambiguous_line_deletes_neither_name(tmp_path, text, names, expected_names):
    for name in names:
        (tmp_path / name).touch()
    assert run_wutong("rm", "--stdin", input=text, cwd=tmp_path, check=False).returncode == 1
    assert list_paths(tmp_path) == expected_names


def test_final_slash_needs_a_directory(tmp_path):
    create_files(tmp_path / "shot", 4)
    (tmp_path / "link").symlink_to("shot")
    expected_paths = list_paths(tmp_path)
    # Four names of one directory are checked by a listing.
    for paths, message in [(["link/"], "symbolic link"), (["link", "link/"], "symbolic link"),
                           ([f"shot/frame.{index}/" for index in range(4)], "Not a directory")]:
        result = run_wutong("rm", "-r", *paths, cwd=tmp_path, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert list_paths(tmp_path) == expected_paths
    run_wutong("rm", "-r", "shot/", cwd=tmp_path)
    assert list_paths(tmp_path) == ["link"]


@requires_root
@pytest.mark.parametrize("directory_owner, mode, link_owner, is_followed", [
    (0, 0o755, 0, True), (0, 0o1777, 0, True), (0, 0o1777, NOBODY, False), (0, 0o775, 0, False),
    (NOBODY, 0o755, NOBODY, False)])
def test_link_that_another_user_can_replace_is_not_followed(tmp_path, directory_owner, mode,
                                                            link_owner, is_followed):
    create_files(tmp_path / "final/shot", 1)
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    (scratch / "job").symlink_to("../final")
    os.lchown(scratch / "job", link_owner, -1)
    os.chown(scratch, directory_owner, -1)
    scratch.chmod(mode)
    result = run_wutong("rm", "--stdin", "-0", input=f"{scratch}/job/shot/frame.0\0", check=False)
    assert (tmp_path / "final/shot/frame.0").exists() != is_followed
    assert ("symbolic link" in result.stderr) != is_followed


def test_links_in_the_target_of_a_link_are_checked_too(tmp_path):
    create_files(tmp_path / "final", 2)
    (tmp_path / "show").mkdir()
    (tmp_path / "show").chmod(0o775)
    for name, target in [("show/scratch", "../final"), ("scratch", "show/scratch"),
                         ("loop", "loop"), ("absolute", f"{tmp_path}/final/")]:
        (tmp_path / name).symlink_to(target)
    for name in ("scratch", "loop"):
        result = run_wutong("rm", tmp_path / name / "frame.0", check=False)
        assert result.returncode == 1 and "symbolic link" in result.stderr
    run_wutong("rm", "absolute/frame.0", "/proc/self/cwd/final/frame.1", cwd=tmp_path)
    assert os.listdir(tmp_path / "final") == []


def test_directory_that_is_replaced_after_the_check_is_refused(tmp_path):
    create_files(tmp_path / "job/cache", 1)
    create_files(tmp_path / "final/cache", 1)
    os.utime(tmp_path / "final/cache/frame.0", (0, 0))
    # With --older-than, directories wait for the end of the list. The report of the absent path
    # shows that the first 200,000 paths have been checked.
    with subprocess.Popen([WUTONG, "rm", "-r", "--older-than", "1d", "--stdin"], cwd=tmp_path,
                          stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as remover:
        remover.stdin.write("job/cache\n" + "absent\n" * 199_999)
        remover.stdin.flush()
        assert "absent" in remover.stderr.readline()
        (tmp_path / "job").rename(tmp_path / "job.old")
        (tmp_path / "job").symlink_to("final")
        assert "has replaced it" in remover.communicate(timeout=60)[1]
    assert (tmp_path / "final/cache/frame.0").exists()


@pytest.mark.parametrize("filler_count", [0, 200_000], ids=["same_batch", "later_batch"])
def test_older_than_keeps_named_directory_inside_another(tmp_path, filler_count):
    for name in ("named", "unnamed"):
        create_files(tmp_path / "cache" / name, 0)
        os.utime(tmp_path / "cache" / name, (0, 0))
    run_wutong("rm", "-r", "--older-than", "7d", "--stdin", cwd=tmp_path,
               input="cache\n" * (1 + filler_count) + "cache/named\n")
    assert list_paths(tmp_path) == ["cache", "cache/named"]


def test_tree_may_be_deeper_than_soft_descriptor_limit(tmp_path):
    (tmp_path / ("d/" * 200)).mkdir(parents=True)
    limits = (100, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    subprocess.run([WUTONG, "rm", "-r", tmp_path / "d"], check=True, timeout=60,
                   preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, limits))
    assert os.listdir(tmp_path) == []


def test_regions_that_a_peer_uses_survive_batch_and_rename(cluster):
    user_directory, directory = (mount / "environment" for mount in cluster.mounts[:2])
    create_files(user_directory, 20)
    region_names = [f"__db.00{number}" for number in range(1, 7)]
    for name in region_names:
        (user_directory / name).write_bytes(b"region")
    other_path = cluster.mounts[1] / "other"
    other_path.touch()
    with open(user_directory / "__db.001", "r+b"):
        (directory / "frame.0").unlink()
        assert unlink_batch(directory, ["frame.1", *region_names]) == 1
        assert "No locks available" in run_wutong("rm", "-r", directory, check=False).stderr
        assert sorted(os.listdir(directory)) == region_names
        for source, target in [(directory / "__db.001", directory / "old"),
                               (directory / "__db.002", directory / "__db.003"),
                               (other_path, directory / "__db.001")]:
            with pytest.raises(OSError) as error:
                source.rename(target)
            assert error.value.errno == errno.ENOLCK
    # The peer's RELEASE follows its close.
    wait_until(lambda: subprocess.run(["mv", directory / "__db.001", directory / "old"],
                                      stderr=subprocess.DEVNULL).returncode == 0)
    other_path.rename(directory / "__db.001")
    (directory / "__db.002").rename(directory / "__db.003")
    run_wutong("rm", "-r", directory)
    assert os.listdir(cluster.mounts[0]) == []
