"""Repeats the tests of mappings and changing files with the write path of Linux before 6.6, in
which an O_RDWR descriptor writes through the page cache."""

import contextlib
import ctypes
import faulthandler
import mmap
import os
import random

import pytest

import local_cluster
import test_changing_files as changing_files
import test_mappings as mappings
import test_stress_loops as loops
from conftest import manage_clusters
from posix_support import libc, repeat_in_processes, run_in_processes


@pytest.fixture(scope="module")
def shared_cluster():
    binary = local_cluster.WUTONG.parent / "tests/wutong_without_rule"
    if not binary.exists():
        pytest.skip(f"{binary} is not built")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(local_cluster, "WUTONG", binary)
        patch.setenv("WUTONG_REMOVED_RULE", "direct_mappings")
        with contextlib.contextmanager(manage_clusters)() as start_cluster:
            yield start_cluster()


def test_reads_through_writable_descriptor_are_cached(shared_cluster, directories):
    with open(directories[0] / "table", "w+b", buffering=0) as file:
        file.write(b"x" * 4096)
        os.pread(file.fileno(), 1, 0)
        counters = shared_cluster.measure_counters(0, lambda: os.pread(file.fileno(), 1, 0))
    assert counters["fuse_read_requests_total"] == 0


def test_write_of_zeros_is_complete_after_new_size_from_peer(directories):
    with open(directories[0] / "table", "w+b", buffering=0) as file:
        os.truncate(directories[1] / "table", 2)
        assert not any(run_in_processes([lambda: os.fstat(file.fileno())]))
        assert file.write(b"ab\0\0") == 4
    assert (directories[1] / "table").read_bytes() == b"ab\0\0"


def test_copy_of_zeros_is_complete_after_new_size_and_open(directories):
    (directories[0] / "source").write_bytes(bytes(4))
    with open(directories[0] / "table", "w+b") as other_file:
        os.truncate(directories[1] / "table", 2)
        assert not any(run_in_processes([lambda: os.fstat(other_file.fileno())]))
        with (open(directories[0] / "table", "r+b") as file,
              open(directories[0] / "source", "rb") as source):
            file.seek(2)
            # os.sendfile would repeat the call after EINTR.
            assert libc.sendfile(file.fileno(), source.fileno(), None, 4) == 4


def test_pwritev2_of_zeros_is_complete_after_local_direct_write(directories):
    with (open(directories[0] / "table", "w+b", buffering=0) as file,
          open(directories[0] / "table", "ab", buffering=0) as appender):
        file.write(b"a")
        assert not any(run_in_processes([lambda: appender.write(b"b")]))
        assert os.pwritev(file.fileno(), [b"b\0\0"], 1, os.RWF_DSYNC) == 3


def test_pwritev2_of_zeros_is_complete_after_new_size_from_peer(directories):
    with open(directories[0] / "table", "w+b", buffering=0) as file:
        os.truncate(directories[1] / "table", 2)
        run_in_processes([lambda: os.fstat(file.fileno())])
        assert os.pwritev(file.fileno(), [b"ab\0\0"], 0, os.RWF_DSYNC) == 4


@pytest.mark.xfail(raises=AssertionError,
                   reason="the write waits for a page whose fill waits for the new size")
def test_read_succeeds_beside_extending_write_and_truncation_by_peer(directories):
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    local_path.touch()
    buffer = ctypes.create_string_buffer(65536)

    def read_file():
        with local_path.open("rb") as file:  # Its methods would repeat the call after EINTR.
            size = libc.read(file.fileno(), buffer, len(buffer))
        assert size >= 0, os.strerror(ctypes.get_errno())

    with open(local_path, "r+b") as local, open(peer_path, "r+b") as peer:
        writers = [lambda: os.pwrite(local.fileno(), b"x" * 100, random.randrange(4000))] * 8
        assert not any(repeat_in_processes(
            [*[read_file] * 12, *writers, lambda: peer.truncate(random.randrange(4000))],
            seconds=5))


@pytest.mark.xfail(raises=AssertionError, reason="the same fill fails for a page fault")
def test_mapping_is_readable_beside_extending_write_and_truncation_by_peer(directories):
    local_path, peer_path, _ = (directory / "table" for directory in directories)
    local_path.write_bytes(b"x")

    def read_first_byte():
        faulthandler.disable()
        with (local_path.open("rb") as file,
              mmap.mmap(file.fileno(), 1, prot=mmap.PROT_READ) as mapping):
            assert mapping[0] == ord("x")

    with open(local_path, "r+b") as local, open(peer_path, "r+b") as peer:
        writers = [lambda: os.pwrite(local.fileno(), b"x" * 100, random.randrange(4000))] * 8
        exit_codes = repeat_in_processes(
            [*[read_first_byte] * 12, *writers, lambda: peer.truncate(random.randrange(1, 4000))],
            seconds=5)
    assert not any(exit_codes), exit_codes


test_write_survives_new_size_from_peer = changing_files.test_write_survives_new_size_from_peer
test_write_and_store_survive = mappings.test_write_and_mapped_store_to_one_page_both_survive
test_write_back_undoes_no_write = mappings.test_write_back_undoes_no_write_while_peer_changes_mode
test_change_survives_write_back_at_unmap = mappings.test_change_survives_write_back_at_unmap
test_truncating_open_survives_write_back = mappings.test_truncating_open_survives_write_back


@pytest.mark.parametrize("case", [case for case in loops.CASES
                                  if case.startswith(("counter", "store", "write_back"))])
def test_stress_loop(directories, case):
    loops.test_loop_on_three_nodes(directories, case)
