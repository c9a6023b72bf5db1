"""A node runs on hosts that deny some system calls."""

import errno
import os
import random

import pytest
import seccomp

from local_cluster import publish_files, run_wutong, verify_files
from posix_support import repeat_in_processes, requires_root


def deny_io_uring():
    system_call_filter = seccomp.SyscallFilter(seccomp.ALLOW)
    system_call_filter.add_rule(seccomp.ERRNO(errno.EPERM), "io_uring_setup")
    system_call_filter.load()


def test_files_survive_a_crash_of_all_nodes_without_io_uring(cluster):
    cluster.stop()
    run_wutong("local", "up", cluster.directory, preexec_fn=deny_io_uring)
    assert "uses a thread pool" in cluster.read_log(0)
    contents_by_name = publish_files(cluster.mounts[0], "frame")
    report = run_wutong("doctor", cluster.mounts[0], preexec_fn=deny_io_uring, check=False).stdout
    assert [line.split()[0] for line in report.splitlines() if "thread pool" in line] == ["ok"]
    cluster.kill_nodes(0, 1, 2)
    run_wutong("local", "up", cluster.directory, preexec_fn=deny_io_uring)
    verify_files(cluster.mounts[2], contents_by_name)


@requires_root
@pytest.mark.xfail(raises=AssertionError, reason="the node cannot lower the kernel's size")
def test_untraceable_reader_gets_no_zeros_from_unprivileged_node(cluster):
    cluster.restart_node_with_capabilities(2, "-sys_ptrace,-dac_read_search")
    peer_path, _, local_path = (mount / "frame" for mount in cluster.mounts)
    peer_path.touch()

    def read_file():
        with local_path.open("rb", buffering=0) as file:
            zero_count = file.read(65536).count(0)
        assert zero_count == 0

    assert not any(repeat_in_processes(
        [read_file, lambda: peer_path.write_bytes(b"x" * random.randint(1, 16000))], seconds=5))


@requires_root
@pytest.mark.xfail(raises=AssertionError, reason="the node cannot refresh the kernel's mode")
def test_access_uses_current_mode_on_unprivileged_node(cluster):
    cluster.restart_node_with_capabilities(2, "-dac_read_search")
    peer_path, _, local_path = (mount / "tool" for mount in cluster.mounts)
    peer_path.touch()

    def check_access():
        for mode in (0o700, 0o600):
            peer_path.chmod(mode)
            assert os.access(local_path, os.X_OK) == (mode == 0o700)

    assert not any(repeat_in_processes(
        [check_access, local_path.stat, lambda: os.utime(peer_path)], seconds=4))
