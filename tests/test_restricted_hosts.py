"""A node runs on a restricted host, or refuses to mount there and names the cause."""

import errno
import json
import os
import shutil
import subprocess
import sys

import pytest
import seccomp

from local_cluster import WUTONG, publish_files, run_wutong, verify_files
from posix_support import NOBODY, get_errno, run_as_user

LOOP_CTL_ADD = 0x4C80
KERNEL_VERSION = tuple(map(int, os.uname().release.split(".")[:2]))
DENY_SYSTEM_CALL = """
import errno, os, seccomp, sys
rules = seccomp.SyscallFilter(seccomp.ALLOW)
rules.add_rule(seccomp.ERRNO(errno.EPERM), {})
rules.load()
os.execv(sys.argv[1], sys.argv[1:])
"""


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


def make_capability_prefix(name):
    return ["setpriv", f"--bounding-set=-{name}"]


def make_seccomp_prefix(rule):
    return [sys.executable, "-c", DENY_SYSTEM_CALL.format(rule)]


def make_sysctl_prefix(name, value):
    """The settings belong to the whole machine, so the command sees a tmpfs in their place."""
    return ["unshare", "--mount", "sh", "-ec",
            "mount -t tmpfs none /proc/sys/fs; mkdir /proc/sys/fs/fuse; "
            f'echo {value} > /proc/sys/fs/fuse/{name}; exec "$@"', "-"]


def run_restricted(prefix, *arguments):
    return subprocess.run([*prefix, WUTONG, *arguments], capture_output=True, text=True,
                          timeout=180)


@pytest.fixture(scope="module")
def cluster_with_stopped_node(shared_cluster):
    shared_cluster.stop_node(2)
    return shared_cluster


@pytest.mark.parametrize("prefix, check_name, cause", [
    *((make_capability_prefix(name), "privileges", f"lacks CAP_{name.upper()}")
      for name in ("sys_admin", "sys_ptrace", "sys_chroot", "dac_read_search", "dac_override")),
    (make_capability_prefix("sys_ptrace,-dac_read_search"), "privileges",
     "lacks CAP_SYS_PTRACE, CAP_DAC_READ_SEARCH"),
    (["unshare", "--map-root-user", "--mount"], "privileges", "root only in a user namespace"),
    (["unshare", "--pid", "--kill-child"], "procfs", "/proc does not belong to the PID namespace"),
    (make_seccomp_prefix("'process_vm_readv'"), "tracing", "process_vm_readv failed"),
    (make_seccomp_prefix("'open_by_handle_at'"), "file_handles", "open_by_handle_at failed"),
    pytest.param(make_seccomp_prefix(f"'ioctl', seccomp.Arg(1, seccomp.EQ, {LOOP_CTL_ADD})"),
                 "loop_device", "needs a loop device",
                 marks=pytest.mark.skipif(not (6, 18) <= KERNEL_VERSION <= (7, 3),
                                          reason="this kernel needs no loop device")),
    # Linux 5.14 refuses the second mount of one connection.
    (["strace", "--follow-forks", "--daemonize=grandchild", "--output=/dev/null", "--trace=fsmount",
      "--inject=fsmount:error=EINVAL:when=2+"], "fuse", "needs Linux 5.15"),
    (make_sysctl_prefix("max_pages_limit", 255), "request_size", "max_pages_limit is 255"),
    *((make_sysctl_prefix(name, 60), "request_timeout", f"{name} is 60")
      for name in ("default_request_timeout", "max_request_timeout"))])
def test_restricted_node_refuses_to_mount(cluster_with_stopped_node, prefix, check_name, cause):
    cluster = cluster_with_stopped_node
    selector = ["--config", cluster.get_config_path(2)]
    start = run_restricted(prefix, "node", "start", *selector)
    assert start.returncode == 1
    assert "refusing to mount" in start.stderr and cause in start.stderr
    assert get_errno((cluster.mounts[2] / "frame").touch) == errno.ENOTCONN
    checks = json.loads(run_restricted(prefix, "doctor", "--json", *selector).stdout)
    (check,) = (check for check in checks if check["check"] == check_name)
    assert check["outcome"] == "failed" and cause in check["detail"]
    assert check["remedy"] in start.stderr


def test_refused_first_mount_keeps_writes_off_local_disk(cluster):
    run_wutong("umount", cluster.mounts[2])
    cluster.stop_node(2)
    start = run_restricted(make_capability_prefix("sys_ptrace"), "local", "up", cluster.directory)
    assert start.returncode == 1 and "lacks CAP_SYS_PTRACE" in start.stderr
    assert get_errno((cluster.mounts[2] / "frame").touch) == errno.ENOTCONN
    cluster.start()
    verify_files(cluster.mounts[0], publish_files(cluster.mounts[2], "frame"))
    cluster.stop()
    assert os.listdir(cluster.mounts[2]) == []


def test_restricted_node_without_mount_stores_data_and_refuses_mount_command(cluster):
    run_wutong("umount", cluster.mounts[2])
    cluster.mounts[2].rmdir()
    cluster.stop_node(2)
    run_restricted(make_capability_prefix("sys_ptrace"), "local", "up", cluster.directory,
                   "--set=2:mount_point=").check_returncode()
    mount = run_wutong("mount", "--config", cluster.get_config_path(2), cluster.mounts[2],
                       check=False)
    assert mount.returncode == 1 and "lacks CAP_SYS_PTRACE" in mount.stderr
    assert not cluster.mounts[2].exists()
    assert cluster.get_node(2)["state"] == "up"


def test_ordinary_user_is_refused_before_a_mount_point_is_created(local_directory):
    os.chown(local_directory, NOBODY, NOBODY)
    program = shutil.copy(WUTONG, local_directory)
    directory = local_directory / "cluster"

    def check_refusal(*options):
        result = run_as_user(NOBODY, program, "local", "up", directory, *options)
        assert result.returncode == 1
        assert f"the user id is {NOBODY} instead of 0 (use sudo" in result.stderr

    check_refusal("--nodes=2")
    assert not directory.exists()
    try:
        run_as_user(NOBODY, program, "local", "up", directory, "--nodes=2", "--set=mount_point=",
                    "--set=disk_prewrite_size=0").check_returncode()
        run_as_user(NOBODY, program, "local", "down", directory).check_returncode()
        check_refusal(f"--set=1:mount_point={directory}/farm")
        assert not (directory / "farm").exists()
    finally:
        run_wutong("local", "down", directory)


def test_user_of_sudo_can_use_local_cluster(local_directory):
    program = shutil.copy(WUTONG, local_directory)
    directory = local_directory / "new/cluster"

    def start_cluster(uid):
        return run_wutong("local", "up", directory, "--nodes=2", "--set=disk_prewrite_size=0",
                          env=os.environ | {"SUDO_UID": str(uid), "SUDO_GID": str(uid)},
                          umask=0o077).stdout.splitlines()[-1]

    try:
        mounts = start_cluster(NOBODY)
        for arguments in (["bench", "publish", "--mounts", mounts, "--rename", "--seconds=1"],
                          ["status", directory / "mnt/0"]):
            result = run_as_user(NOBODY, program, *arguments)
            assert result.returncode == 0, result.stderr
        assert run_as_user(NOBODY, "ls", directory / "node/0/data").returncode != 0
        run_as_user(NOBODY, "touch", directory / "mnt/1/frame").check_returncode()
        os.chown(directory / "mnt/0", 0, 0)
        start_cluster(NOBODY)
        assert (directory / "mnt/0").stat().st_uid == 0
    finally:
        run_wutong("local", "down", directory)
