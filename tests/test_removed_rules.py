"""Each test of a safety rule on real mounts fails when the nodes run without that rule."""

import functools
import os

import pytest

import local_cluster
import test_appends as appends
import test_directory_grants as grants
import test_fencing as fencing
import test_kernel_caches as caches
import test_mappings as mappings
import test_moved_directories as moves
import test_stalled_callers as callers
import test_unapplied_changes as changes
from posix_support import requires_root


@pytest.fixture
def create_cluster_without_rule(monkeypatch, create_cluster):
    binary = local_cluster.WUTONG.parent / "tests/wutong_without_rule"
    if not binary.exists():
        pytest.skip(f"{binary} is not built")

    def start_cluster(rule, *arguments, **options):
        monkeypatch.setattr(local_cluster, "WUTONG", binary)
        monkeypatch.setenv("WUTONG_REMOVED_RULE", rule)
        return create_cluster(*arguments, **options)

    return start_cluster


def test_crashed_node_answers_from_kernel_caches_without_rule(create_cluster_without_rule):
    # The peer's write must end within the cache timeout of 1 s, which a busy machine can exceed.
    with pytest.raises(AssertionError, match="stale mode"):
        for _ in range(5):
            grants.test_crashed_node_leaves_no_cached_mode(
                create_cluster_without_rule("invalidate_after_exit"))


def test_replaced_file_is_stale_without_rule(create_cluster_without_rule):
    cluster = create_cluster_without_rule("suspect_entries,peer_refresh")
    with pytest.raises(AssertionError, match="b'old' == b'new'"):
        grants.test_replaced_directory_is_not_cached(cluster)
    with pytest.raises(AssertionError, match="b'old' == b'new'"):
        grants.test_directory_renamed_into_shared_directory_is_not_cached(cluster)


@requires_root
def test_open_directory_has_stale_mode_without_rule(create_cluster_without_rule):
    # The peer must see the change within the cache timeout of 1 s, which a busy machine can exceed.
    with pytest.raises(AssertionError, match="stale mode"):
        for _ in range(5):
            grants.test_open_directory_has_mode_that_peer_has_seen(
                create_cluster_without_rule("unapplied_changes"))


@requires_root
def test_create_skips_permission_check_without_rule(create_cluster_without_rule, capfd):
    cluster = create_cluster_without_rule("checks_in_create")
    with pytest.raises(AssertionError):
        caches.test_create_that_races_with_peer_checks_permissions(cluster)
    assert "opened a root-only file" in capfd.readouterr().err


def test_open_keeps_stale_pages_without_rule(create_cluster_without_rule):
    cluster = create_cluster_without_rule("keep_cache")
    with pytest.raises(AssertionError):
        caches.test_racing_opens_see_rewrite_with_same_size_and_mtime(cluster)


def test_write_back_replaces_byte_of_peer_without_rule(create_cluster_without_rule):
    cluster = create_cluster_without_rule("page_checksums")
    with pytest.raises(AssertionError, match="b'Mo' == b'oP'"):
        mappings.test_write_back_fails_if_peer_has_changed_its_page_or_its_file_during_fence(
            cluster, is_fenced=True)


def test_killed_caller_truncates_file_without_rule(create_cluster_without_rule):
    cluster = create_cluster_without_rule("abandoned_calls")
    with pytest.raises(AssertionError, match="b'' == b'frame'"):
        callers.test_killed_caller_does_not_destroy_file_after_stall(cluster, "open('frame', 'w')")


def test_lookup_of_moved_directory_fails_without_rule(create_cluster_without_rule):
    mounts = create_cluster_without_rule("directory_aliases").mounts
    (mounts[0] / "draft/shot").mkdir(parents=True)
    (mounts[0] / "draft/notes").touch()
    with pytest.raises(OSError, match="Too many levels of symbolic links"):
        moves.test_directory_that_peer_has_moved_below_its_child(mounts[:2],
                                                                 moves.move_without_refresh)


@requires_root
def test_removed_directory_stays_visible_without_rule(create_cluster_without_rule, monkeypatch):
    cluster = create_cluster_without_rule("unapplied_changes")
    # The stale read must precede the end of the starvation, also on a busy machine.
    monkeypatch.setattr(changes, "STARVATION_SECONDS", 3)
    with pytest.raises(AssertionError, match="built-in function access"):
        changes.test_subdirectory_of_shared_directory(cluster, cluster.mounts, os.path.exists)


@requires_root
def test_stale_write_passes_fence_without_rule(create_cluster_without_rule, capfd):
    # The node exits when a peer rejects the versions of its write.
    with pytest.raises((AssertionError, ProcessLookupError)):
        fencing.check_woken_node(functools.partial(create_cluster_without_rule, "fencing"),
                                 has_disk=False, expected_kinds=fencing.ALL_KINDS)
    assert "a stale write has passed the fence" in capfd.readouterr().err


@requires_root
def test_late_caller_of_paused_node_causes_stale_read_without_rule(create_cluster_without_rule):
    with pytest.raises(AssertionError, match="stale mode"):
        # An attempt does not count if the node has had the time to end the grant itself.
        for _ in range(5):
            if grants.check_late_caller(create_cluster_without_rule("watchdog")) < 1:
                break


@requires_root
def test_split_append_is_torn_without_rule(create_cluster_without_rule):
    mounts = create_cluster_without_rule("split_appends").mounts
    assert set(appends.append_concurrently(mounts, 1000, 1024, 10)) - set(appends.LETTERS)
