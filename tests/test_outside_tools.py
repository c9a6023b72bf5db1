"""Debian's file system test programs, on a mount."""

import re
import subprocess

import pytest

from posix_support import run_command, select_size

RUN_SECONDS = select_size(2, 5)
CPYTHON_TESTS = ["test_os", "test_posix", "test_shutil", "test_fileio", "test_mmap", "test_fcntl",
                 "test_tempfile", "test_glob", "test_pathlib"]


@pytest.mark.parametrize("options", [
    ["--bsrange=512-256k", "--bs_unaligned", "--numjobs=4"],
    ["--ioengine=mmap"],
    ["--direct=1", "--ioengine=libaio", "--iodepth=16", "--bs=64k"],
], ids=["unaligned", "mmap", "direct"])
def test_fio_verifies_random_writes(directories, options):
    command = ["fio", "--name=verify", "--rw=randwrite", f"--size={select_size(16, 64)}m",
               "--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0", *options]
    run_command(*command, f"--directory={directories[0]}")
    run_command(*command, f"--directory={directories[1]}", "--verify_only")


def test_stress_ng(directories):
    stressors = ["dentry", "dir", "rename", "link", "symlink", "hdd", "fallocate", "flock", "lockf",
                 "lockofd", "fcntl", "xattr", "utime"]
    run_command("stress-ng", "--temp-path", directories[0], "--verify", "-t", RUN_SECONDS,
                "--hdd-bytes", "64m", "--fallocate-bytes", "64m",
                *(f"--{stressor}=1" for stressor in stressors))


def test_dbench(directories):
    output = run_command("dbench", "-D", directories[0], "-t", RUN_SECONDS, 4)
    assert "Throughput" in output and not re.search(r"ERROR|\[\d+\].*failed", output), output


def test_cpython_file_tests(directories):
    directory = directories[0]
    run_command("env", f"TMPDIR={directory}", "/usr/bin/python3", "-m", "test", "-j4", "-W",
                "--tempdir", directory, *CPYTHON_TESTS, cwd=directory)


def test_ping_pong_sees_increment_of_every_node(directories):
    runners = [subprocess.Popen(["timeout", str(RUN_SECONDS + 1), "stdbuf", "-oL", "ping_pong",
                                 "-rw", directory / "data", str(len(directories) + 1)],
                                stdout=subprocess.PIPE, text=True) for directory in directories]
    for output in [runner.communicate(timeout=60)[0] for runner in runners]:
        assert "failed" not in output
        # It prints each change: a rise as the runners start, and a fall as they end.
        increments = list(map(int, re.findall(r"data increment = (\d+)", output)))
        peak = increments.index(len(directories))
        assert increments == sorted(increments[:peak]) + sorted(increments[peak:], reverse=True)
        assert max(increments) == len(directories)
