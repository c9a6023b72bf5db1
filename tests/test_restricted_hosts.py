"""A node starts on hosts that deny some system calls."""

import errno

import seccomp

from local_cluster import publish_files, run_wutong, verify_files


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
