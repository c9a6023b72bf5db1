"""Once a peer has seen a change, no process on the changing node sees the state before it, although
the kernel updates its caches only when the caller runs again."""

import os
import subprocess
import time

import pytest

from background_load import keep_creating_files
from local_cluster import FULL_TIMEOUT_AGE, WUTONG, wait_until
from posix_support import cache_name, requires_root, run_command
from starved_caller import StarvedCaller

pytestmark = requires_root

STARVATION_SECONDS = 0.5
# Pausing these stalls the request that needs their lock or their disks.
PEERS = [1, 2]


def observe_field(name, field):
    return lambda directory: getattr((directory / name).stat(), field)


def observe_name(name):
    def get_inode(directory):
        try:
            return (directory / name).stat().st_ino
        except FileNotFoundError:
            return None

    return get_inode


get_size = observe_field("frame", "st_size")
get_link_count = observe_field("frame", "st_nlink")
get_change_time = observe_field("frame", "st_ctime_ns")
get_directory_time = observe_field(".", "st_mtime_ns")

# Name: the flags of the caller's descriptor `fd`, its call, and its effect.
CHANGES = {
    "direct_write": ("O_WRONLY", "os.pwrite(fd, b'more', 5)", get_size),
    "buffered_write": ("O_RDWR", "os.pwrite(fd, b'more', 5)", get_size),
    "truncate": ("O_WRONLY", "os.ftruncate(fd, 2)", get_size),
    "truncating_open": (None, "os.open('frame', os.O_WRONLY | os.O_TRUNC)", get_size),
    "fallocate": ("O_WRONLY", "os.posix_fallocate(fd, 0, 100)", get_size),
    "chmod": (None, "os.chmod('frame', 0o600)", observe_field("frame", "st_mode")),
    "setxattr": (None, "os.setxattr('frame', 'user.a', b'')", get_change_time),
    "link": (None, "os.link('frame', 'new')", get_link_count),
    "unlink": (None, "os.unlink('frame')", observe_name("frame")),
    "unlink_other_name": (None, "os.unlink('link')", get_link_count),
    "create": (None, "os.open('new', os.O_WRONLY | os.O_CREAT)", observe_name("new")),
    "mkdir": (None, "os.mkdir('new')", get_directory_time),
    "rmdir": (None, "os.rmdir('shot')", observe_name("shot")),
    "rename_source": (None, "os.rename('frame', 'new')", observe_name("frame")),
    "rename_target": (None, "os.rename('other', 'frame')", observe_name("frame")),
    "rename_directory": (None, "os.rename('shot', 'new')", observe_name("shot")),
    "rename_directory_target": (None, "os.rename('shot', 'new')", observe_name("new")),
}


def start_caller(directory, flags=None):
    return StarvedCaller(f"os.chdir({str(directory)!r})\n"
                         + (f"fd = os.open('frame', os.{flags})" if flags else ""))


@pytest.fixture(scope="module")
def aged_directories(shared_cluster):
    """For each of CHANGES, a directory that is old enough for its names to be cached."""
    for name in CHANGES:
        directory = shared_cluster.mounts[0] / name
        (directory / "shot").mkdir(parents=True)
        (directory / "frame").write_bytes(b"frame")
        (directory / "other").touch()
        os.link(directory / "frame", directory / "link")
    time.sleep(FULL_TIMEOUT_AGE)
    return {name: [mount / name for mount in shared_cluster.mounts[:2]] for name in CHANGES}


@pytest.mark.parametrize("change", CHANGES)
def test_local_process_sees_what_peer_has_seen(shared_cluster, aged_directories, change):
    flags, statement, observe = CHANGES[change]
    local, peer = aged_directories[change]
    with start_caller(local, flags) as caller:
        assert (peer / "shot").exists()  # A rename of it then waits for that peer.
        old_state = observe(peer)
        for name in ("frame", "new"):
            cache_name(local / name)
        assert observe(local) == old_state
        caller.start_call(statement, shared_cluster, PEERS, STARVATION_SECONDS)
        wait_until(lambda: observe(peer) != old_state, interval=0.005)
        assert observe(local) != old_state


def test_open_descriptor_reads_what_peer_has_read(shared_cluster, directories):
    local, peer, _ = (directory / "frame" for directory in directories)
    local.write_bytes(b"frame")
    with start_caller(local.parent, "O_WRONLY") as caller, local.open("rb", buffering=0) as file:
        assert file.read() == b"frame"
        caller.start_call("os.ftruncate(fd, 2)", shared_cluster, PEERS, STARVATION_SECONDS)
        wait_until(lambda: peer.read_bytes() == b"fr", interval=0.005)
        assert os.pread(file.fileno(), 5, 0) == b"fr"


# A peer reads the entries of a shared directory without taking its lock from this node.
@pytest.mark.parametrize("is_visible", [lambda path: path.name in os.listdir(path.parent),
                                        os.path.exists], ids=["listing", "lookup"])
def test_subdirectory_of_shared_directory(shared_cluster, directories, is_visible):
    local, peer, _ = (directory / "shot" for directory in directories)
    with keep_creating_files(*directories):
        time.sleep(0.1)
    local.mkdir()
    with start_caller(local.parent) as caller:
        assert cache_name(local)
        caller.start_call("os.rmdir('shot')", shared_cluster, PEERS, STARVATION_SECONDS)
        wait_until(lambda: not is_visible(peer), interval=0.005)
        assert not os.access(local, os.F_OK) and not local.exists()


def test_mount_on_subdirectory_survives_wait_for_caller(shared_cluster, directories):
    local, peer, _ = directories
    for name in ("scratch", "shot"):
        (local / name).mkdir()
    run_command("mount", "-t", "tmpfs", "tmpfs", local / "scratch")
    try:
        with start_caller(local) as caller:
            assert cache_name(local / "shot") and (peer / "shot").exists()
            caller.start_call("os.rmdir('shot')", shared_cluster, PEERS, STARVATION_SECONDS)
            wait_until(lambda: not (peer / "shot").exists(), interval=0.005)
            assert not (local / "shot").exists()
        assert (local / "scratch").is_mount()
    finally:
        subprocess.run(["umount", local / "scratch"], timeout=60)


def test_names_of_unlink_batch_are_not_cached(directories):
    local, peer, _ = (directory / "shot" for directory in directories)
    local.mkdir()
    names = {str(index) for index in range(3000)}
    for name in names:
        (local / name).touch()
    time.sleep(FULL_TIMEOUT_AGE)
    assert all((local / name).exists() for name in names)
    stale_names = []
    with subprocess.Popen([WUTONG, "rm", "-r", local]) as removal:
        while names:
            try:
                remaining_names = set(os.listdir(peer))
            except OSError:
                break
            stale_names += [name for name in names - remaining_names if (local / name).exists()]
            names = remaining_names
    assert removal.returncode == 0 and stale_names == []
