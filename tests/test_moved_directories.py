"""A directory that a peer has moved to another parent stays usable, whichever locks the kernel
would need to move its own entry."""

import contextlib
import errno
import fcntl
import os
import random
import time

import pytest

from campaign.tree_workload import switch_credentials
from local_cluster import FULL_TIMEOUT_AGE, wait_until
from posix_support import cache_name, get_errno, requires_root, run_command, run_in_parallel
from starved_caller import StarvedCaller


@pytest.fixture
def trees(directories):
    """The same tree on the local mount and on a peer's."""
    for name in ("draft/shot/frames", "draft/other", "review", "final"):
        (directories[0] / name).mkdir(parents=True)
    for name in ("draft/notes", "final/notes", "draft/shot/frames/1"):
        (directories[0] / name).touch()
    return directories[:2]


@contextlib.contextmanager
def open_directory(path):
    """Keeps the kernel's entry of `path` in use."""
    descriptor = os.open(path, os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def move_without_refresh(source, target):
    """Leaves the entries of other kernels in place. A failed rename revokes the name lock, so the
    next one finds no node to refresh."""
    nonempty_directory = source.with_name("nonempty")
    (nonempty_directory / "child").mkdir(parents=True)
    assert get_errno(source.rename, nonempty_directory) == errno.ENOTEMPTY
    source.rename(target)
    (nonempty_directory / "child").rmdir()
    nonempty_directory.rmdir()


@pytest.fixture(params=[os.rename, move_without_refresh], ids=["refresh", "no_refresh"])
def move_directory(request):
    return request.param


def count_aliases(cluster):
    return cluster.get_metrics(0)["fuse_directory_aliases_total"]


@requires_root
@pytest.mark.parametrize("statement", ["os.rename('final/notes', 'notes')",
                                       "os.unlink('draft/notes')"],
                         ids=["rename_lock", "old_parent_lock"])
@pytest.mark.parametrize("starts_inside", [False, True], ids=["from_parent", "from_inside"])
def test_lookup_succeeds_while_kernel_lock_is_held(shared_cluster, trees, statement,
                                                   starts_inside, move_directory):
    local, peer = trees
    inode = (local / "draft/shot").stat().st_ino
    with (open_directory(local / "draft/shot") as shot, open_directory(local / "review") as review,
          StarvedCaller(f"os.chdir({str(local)!r})") as caller):
        move_directory(peer / "draft/shot", peer / "review/shot")
        assert cache_name(local / "draft/notes") and cache_name(local / "final/notes")
        caller.start_call(statement, shared_cluster, [1, 2], 0.5)
        path, start = ("../../review/shot", shot) if starts_inside else ("shot", review)
        assert os.stat(path, dir_fd=start).st_ino == inode
        assert os.stat("shot/frames/1", dir_fd=review).st_size == 0


def test_uncontended_lookup_moves_working_directory(shared_cluster, trees, monkeypatch,
                                                    move_directory):
    local, peer = trees
    alias_count = count_aliases(shared_cluster)
    with monkeypatch.context() as patch:
        patch.chdir(local / "draft/shot/frames")
        move_directory(peer / "draft/shot", peer / "review/shot")
        for delay in (0, 0, FULL_TIMEOUT_AGE):
            time.sleep(delay)
            assert (local / "review/shot").is_dir()
            assert os.getcwd() == str(local / "review/shot/frames")
    assert count_aliases(shared_cluster) == alias_count


@requires_root
def test_refresh_moves_working_directory_after_another_refresh_has_failed(shared_cluster, trees,
                                                                          monkeypatch):
    local, peer = trees
    with open_directory(local / "draft/shot"), StarvedCaller(f"os.chdir({str(local)!r})") as caller:
        assert cache_name(local / "draft/notes") and cache_name(local / "final/notes")
        caller.start_call("os.rename('final/notes', 'notes')", shared_cluster, [1, 2], 0.5)
        (peer / "draft/shot").rename(peer / "review/shot")
    # Any of the node's eight worker threads can get a refresh.
    for index in range(16):
        (local / f"draft/{index}").mkdir()
        with monkeypatch.context() as patch:
            patch.chdir(local / f"draft/{index}")
            (peer / f"draft/{index}").rename(peer / f"review/{index}")
            assert os.getcwd() == str(local / f"review/{index}")


def test_rename_with_two_moved_operands(trees, move_directory):
    local, peer = trees
    with open_directory(local / "draft/shot"), open_directory(local / "draft/other"):
        move_directory(peer / "draft/shot", peer / "review/shot")
        move_directory(peer / "draft/other", peer / "final/other")
        (local / "review/shot").rename(local / "final/other")
    assert [os.listdir(root / "final/other/frames") for root in trees] == [["1"]] * 2


def test_directory_that_peer_has_moved_below_its_child(trees, move_directory):
    local, peer = trees
    with open_directory(local / "draft/shot") as shot:
        move_directory(peer / "draft/shot", peer / "shot")
        move_directory(peer / "draft", peer / "shot/draft")
        assert os.stat("draft/notes", dir_fd=shot).st_size == 0


def test_old_and_new_kernel_inode_of_directory_stay_coherent(shared_cluster, trees):
    local, peer = trees
    alias_count = count_aliases(shared_cluster)
    with open_directory(local / "draft/shot") as descriptor:
        move_without_refresh(peer / "draft/shot", peer / "review/shot")
        (local / "review/shot").rename(local / "final/shot")
        assert count_aliases(shared_cluster) > alias_count
        views = [local / "final/shot", local / f"/proc/{os.getpid()}/fd/{descriptor}",
                 peer / "final/shot"]

        def describe_view(view):
            status = view.stat()
            return (status.st_ino, status.st_mode, status.st_mtime_ns, sorted(os.listdir(view)),
                    [cache_name(view / name) for name in ("a", "b", "frames/1", "frames/2")])

        for view in views:
            for command in ("touch a", "mv a b", "mv frames/1 frames/2", "chmod 700 .", "rm b",
                            "mkdir a", "mv a b", "rmdir b", "mv frames/2 frames/1", "chmod 755 ."):
                time.sleep(0.05)  # Gives names a timeout of 50 ms.
                old_states = list(map(describe_view, views[:2]))
                run_command("sh", "-c", command, cwd=view)
                states = list(map(describe_view, views))
                assert states[0] == states[1] == states[2] != old_states[0], (view, command)


def test_calls_that_race_with_moves_on_both_nodes(directories):
    local, peer, _ = directories
    for parent in "abc":
        (local / parent).mkdir()
    (local / "a/shot/frames").mkdir(parents=True)
    (local / "a/notes").touch()
    deadline = time.monotonic() + 4

    def draw_path(root, name):
        return root / random.choice("abc") / name

    def move_name(root, name):
        draw_path(root, name).rename(draw_path(root, name))

    def hold_directory_open():
        with open_directory(draw_path(local, "shot/frames")) as descriptor:
            time.sleep(0.01)
            assert os.listdir(descriptor) == []

    def count_successes(call):
        count = 0
        while time.monotonic() < deadline:
            with contextlib.suppress(FileNotFoundError):
                call()
                count += 1
        return count

    assert all(run_in_parallel(count_successes, [
        lambda: move_name(peer, "shot"), lambda: move_name(local, "shot"),
        lambda: move_name(local, "notes"), lambda: draw_path(local, "shot").stat(),
        lambda: draw_path(local, "shot/log").touch(), hold_directory_open]))


@requires_root
@pytest.mark.parametrize("target", ["final/shot", "draft/shot"])
def test_rename_of_directory_that_peer_has_moved(directories, target, move_directory):
    local, peer, _ = directories
    for name in ("draft/shot/frames", "review", "final"):
        (local / name).mkdir(parents=True)
    with open(local / "draft/shot/frames/1", "w"):  # Pins the kernel's entry of the directory.
        move_directory(peer / "draft/shot", peer / "review/shot")
        (local / "review/shot").rename(local / target)
        assert [os.listdir(root / target / "frames") for root in (local, peer)] == [["1"]] * 2


@requires_root
@pytest.mark.parametrize("parent", ["a", "a/c", "a/a", pytest.param(
    "link", marks=pytest.mark.xfail(raises=AssertionError,
                                    reason="each walk of the link gets its own alias of a"))])
def test_rename_within_parent_after_estale_needs_no_write_permission(directories, parent):
    """The target has the name of an ancestor. After ESTALE, the node takes a call for a retry."""
    local, peer, _ = directories
    (peer / "a").mkdir()
    (peer / "link").symlink_to("a")
    (peer / parent / "b").mkdir(mode=0o700, parents=True)
    (peer / parent).chmod(0o777)
    (peer / "removed").touch()
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, root := os.open(local, os.O_PATH))
        stack.callback(os.close, removed := os.open(local / "removed", os.O_PATH))
        (peer / "removed").unlink()
        wait_until(lambda: get_errno(os.fstat, removed) == errno.ESTALE)
        with switch_credentials(2002, 2002):
            assert get_errno(os.rename, f"{parent}/b", f"{parent}/a",
                             src_dir_fd=root, dst_dir_fd=root) == 0
    assert os.listdir(peer / parent) == ["a"]


@pytest.mark.parametrize("source", ["d/file", "d/e/file"])
def test_rename_onto_ancestor_after_estale_gives_enotempty(directories, source):
    local, peer, _ = directories
    (peer / source).parent.mkdir(parents=True)
    (peer / source).touch()
    (peer / "removed").touch()
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, removed := os.open(local / "removed", os.O_PATH))
        (peer / "removed").unlink()
        wait_until(lambda: get_errno(os.fstat, removed) == errno.ESTALE)
        assert get_errno(os.rename, local / source, local / "d") == errno.ENOTEMPTY


@pytest.mark.xfail(raises=AssertionError, reason="the kernel locks each alias separately")
def test_flock_excludes_local_process_after_failed_rmdir_of_moved_directory(directories,
                                                                            move_directory):
    local, peer, _ = directories
    for name in ("job/frames", "done"):
        (peer / name).mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, holder := os.open(local / "job", os.O_RDONLY))
        fcntl.flock(holder, fcntl.LOCK_EX)
        move_directory(peer / "job", peer / "done/job")
        with pytest.raises(OSError, match="not empty"):
            (local / "done/job").rmdir()
        stack.callback(os.close, contender := os.open(local / "done/job", os.O_RDONLY))
        assert get_errno(fcntl.flock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB) == errno.EAGAIN
