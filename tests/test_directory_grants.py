"""The kernel caches the names and attributes of directories. None outlasts a peer's change."""

import contextlib
import os
import stat
import time

from background_load import keep_creating_files
from local_cluster import FULL_TIMEOUT_AGE, wait_until
from posix_support import cache_name, requires_root
from starved_caller import StarvedCaller


def get_mode(descriptor):
    return stat.S_IMODE(os.fstat(descriptor).st_mode)


def test_replaced_directory_is_not_cached(cluster):
    local, peer, _ = cluster.mounts
    for name in map(str, range(5)):
        for directory, contents in ((name, b"old"), ("next", b"new")):
            (peer / directory).mkdir()
            (peer / directory / "frame").write_bytes(contents)
        assert cache_name(local / name)
        (peer / name).rename(peer / f"{name}.old")
        (peer / "next").rename(peer / name)
        assert (local / name / "frame").read_bytes() == b"new"


def test_directory_renamed_into_shared_directory_is_not_cached(cluster):
    quiet, shared = ([mount / name for mount in cluster.mounts] for name in ("quiet", "shared"))
    shared[0].mkdir()
    with keep_creating_files(shared[1], shared[2]):
        for name in (f"shot{index}" for index in range(5)):
            for directory, contents in ((quiet[0] / name, b"old"), (shared[1] / "next", b"new")):
                directory.mkdir(parents=True)
                (directory / "frame").write_bytes(contents)
            assert cache_name(quiet[0] / name)
            (quiet[0] / name).rename(shared[0] / name)
            (shared[1] / name).rename(shared[1] / f"{name}.old")
            (shared[1] / "next").rename(shared[1] / name)
            assert (shared[0] / name / "frame").read_bytes() == b"new"


@requires_root
def test_open_directory_has_mode_that_peer_has_seen(cluster):
    local, peer, _ = (mount / "shot" for mount in cluster.mounts)
    local.mkdir(0o700)
    with contextlib.ExitStack() as cleanup:
        descriptor = os.open(local, os.O_PATH)
        cleanup.callback(os.close, descriptor)
        caller = cleanup.enter_context(StarvedCaller(f"fd = os.open({str(local)!r}, os.O_RDONLY)"))
        assert stat.S_IMODE(peer.stat().st_mode) == 0o700
        time.sleep(FULL_TIMEOUT_AGE + 0.2)
        assert [get_mode(descriptor) for _ in range(3)] == [0o700] * 3
        caller.start_call("os.fchmod(fd, 0o755)", cluster, [1, 2], 3)
        wait_until(lambda: stat.S_IMODE(peer.stat().st_mode) == 0o755, interval=0.005)
        assert get_mode(descriptor) == 0o755, "stale mode"


def test_crashed_node_leaves_no_cached_mode(cluster):
    (cluster.mounts[0] / "shot").mkdir(0o700)
    descriptor = os.open(cluster.mounts[2] / "shot", os.O_PATH)
    try:
        assert [get_mode(descriptor) for _ in range(3)] == [0o700] * 3
        cluster.kill_nodes(2)
        (cluster.mounts[0] / "shot").chmod(0o755)
        with contextlib.suppress(OSError):
            assert get_mode(descriptor) == 0o755, "stale mode"
    finally:
        os.close(descriptor)


def check_late_caller(cluster):
    """Returns an upper bound of the seconds from the reply until the node was paused."""
    peer, local = (cluster.mounts[index] / "shot" for index in (0, 2))
    peer.mkdir(0o700)
    with StarvedCaller(f"descriptor = os.open({str(local)!r}, os.O_PATH)") as caller:
        time.sleep(FULL_TIMEOUT_AGE + 0.2)
        start_time = time.monotonic()
        # With its real-time priority, the caller repeats the call within the cache timeout.
        caller.start_call("os.fstat(descriptor); print(os.fstat(descriptor).st_mode)", cluster, [2],
                          50)
        wait_until(caller.is_runnable, interval=0.001)
        with cluster.keep_nodes_paused(2):
            pause_delay = time.monotonic() - start_time
            peer.chmod(0o755)
            assert caller.is_runnable()
            caller.end_starvation()
    assert stat.S_IMODE(int(caller.output)) == 0o755, "stale mode"
    return pause_delay


@requires_root
def test_late_caller_caches_no_mode_past_lease_of_paused_node(cluster):
    check_late_caller(cluster)
