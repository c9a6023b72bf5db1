"""`wutong interrupted` lists the files whose writers ended without a successful close."""

import contextlib
import json
import os
import shutil
import subprocess
import sys

import pytest

from local_cluster import WUTONG, run_wutong, wait_until
from posix_support import NOBODY, requires_root, run_as_user, write_without_closing

PROLOGUE = """import ctypes, mmap, os, signal, sys, threading, time
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
os.write(descriptor, b"first half")
def kill_process(): os.kill(os.getpid(), signal.SIGKILL)
def store_after_close():
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with open(sys.argv[1], "r+b") as file:
        address = libc.mmap(None, 1, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), None)
    os.close(descriptor)
    ctypes.memset(address, 1, 1)
"""
INTERRUPTED_ENDINGS = {
    "killed": "kill_process()",
    "terminated": "os.kill(os.getpid(), signal.SIGTERM)",
    "failed": "os._exit(1)",
    "killed_with_threads": "threading.Thread(target=kill_process).start(); time.sleep(60)",
    "killed_after_fsync": "os.fsync(descriptor); kill_process()",
    "killed_after_closing_duplicate": "os.close(os.dup(descriptor)); kill_process()",
    "killed_after_child_exit": "os.fork() or os._exit(0); os.wait(); kill_process()",
    "killed_with_mapping": "store_after_close(); kill_process()",
    "mapping_child_killed":
        "descriptor = os.open(sys.argv[1], os.O_RDWR); os.fork() or "
        "((mapping := mmap.mmap(descriptor, 0)).write(b'x'), kill_process()); os.wait()",
    "writing_child_killed": "os.fork() or (os.write(descriptor, b'x'), kill_process()); os.wait()",
    "parent_writes_after_kill":
        "os.fork() or (os.write(descriptor, b'x'), kill_process()); os.wait(); "
        "os.write(descriptor, b'trailer')",
    "parent_writes_before_kill":
        "child = os.fork() or (os.write(descriptor, b'x'), os.kill(os.getpid(), signal.SIGSTOP)); "
        "os.waitpid(child, os.WUNTRACED); os.write(descriptor, b'y'); "
        "os.kill(child, signal.SIGKILL); os.wait()",
}
COMPLETED_ENDINGS = {
    "closed": "os.close(descriptor)",
    "exited_successfully": "os._exit(0)",
    "log_continues_after_failed_command":
        "os.fork() or (os.write(descriptor, b'x'), os._exit(1)); os.wait(); "
        "os.write(descriptor, b'next command')",
    "idle_child_killed_after_writing_child":
        "os.fork() or (os.write(descriptor, b'x'), os._exit(0)); os.wait(); "
        "os.write(descriptor, b'y'); os.fork() or kill_process(); os.wait()",
    "exited_with_mapping": "store_after_close()",
    "killed_after_close": "os.close(descriptor); kill_process()",
    "idle_child_killed": "child = os.fork() or time.sleep(60); os.close(descriptor); "
                         "os.kill(child, signal.SIGKILL); os.wait()",
}


def run_writer(path, ending):
    subprocess.run([sys.executable, "-c", PROLOGUE + ending, path], timeout=60)


def parse_names(output):
    return {file["path"].removeprefix("/")
            for failure in json.loads(output) for file in failure["files"]}


def list_names(mount):
    return parse_names(run_wutong("interrupted", mount, "--json").stdout)


def wait_for_names(mount, expected_names):
    wait_until(lambda: list_names(mount) >= expected_names)
    assert list_names(mount) == expected_names


def test_lists_files_of_writers_that_died(cluster):
    for name, ending in (COMPLETED_ENDINGS | INTERRUPTED_ENDINGS).items():
        run_writer(cluster.mounts[1] / name, ending)
    wait_for_names(cluster.mounts[0], set(INTERRUPTED_ENDINGS))

    (cluster.mounts[2] / "killed").write_bytes(b"complete")
    run_writer(cluster.mounts[2] / "failed", "os.ftruncate(descriptor, 0); kill_process()")
    run_writer(cluster.mounts[2] / "terminated", "os.close(descriptor)")  # No truncation.
    wait_for_names(cluster.mounts[0], set(INTERRUPTED_ENDINGS) - {"killed"})


@pytest.mark.xfail(raises=AssertionError, reason="without dirty pages, no request names the writer")
def test_lists_file_of_killed_writer_whose_mapping_is_clean(cluster):
    mount = cluster.mounts[0]
    run_writer(mount / "mapped",
               "store_after_close(); os.fsync(os.open(sys.argv[1], os.O_RDONLY)); kill_process()")
    run_writer(mount / "killed", "kill_process()")
    wait_until(lambda: "killed" in list_names(mount))
    assert "mapped" in list_names(mount)


@pytest.mark.parametrize("ending", ["kill", "stop", "unmount"])
def test_lists_flushed_open_file_when_its_mount_ends(cluster, ending):
    mount = cluster.mounts[2]
    (mount / "closed").write_bytes(b"complete")
    descriptor = write_without_closing(mount / "open", b"first half")
    os.fsync(descriptor)
    subprocess.run(["true"], check=True)
    (mount / "later").mkdir()  # Makes the earlier log records durable.
    {"kill": cluster.kill_nodes, "stop": cluster.stop_node,
     "unmount": lambda _: run_wutong("umount", mount)}[ending](2)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    wait_for_names(cluster.mounts[0], {"open"})
    assert (cluster.mounts[0] / "open").read_bytes() == b"first half"


@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_marks_open_files_without_write_after_fsync(cluster, ending):
    """An NFS server keeps the descriptors of the files that its clients have committed."""
    mount = cluster.mounts[2]
    descriptors = {name: write_without_closing(mount / name, b"data")
                   for name in ("synced", "rewritten")}
    for descriptor in descriptors.values():
        os.fsync(descriptor)
    os.write(descriptors["rewritten"], b"more")
    os.close(os.dup(descriptors["rewritten"]))
    (mount / "later").mkdir()  # Makes the earlier log records durable.
    {"kill": cluster.kill_nodes, "stop": cluster.stop_node}[ending](2)
    for descriptor in descriptors.values():
        with contextlib.suppress(OSError):
            os.close(descriptor)
    wait_for_names(cluster.mounts[0], set(descriptors))
    lines = run_wutong("interrupted", cluster.mounts[0]).stdout.splitlines()
    assert [line.split()[0] for line in lines if "may be complete" in line] == ['"/synced"']


@requires_root
def test_user_lists_only_own_files_and_cannot_clear(cluster, local_directory):
    mount = cluster.mounts[0]
    for name in ("own", "foreign"):
        run_writer(mount / name, "kill_process()")
    os.chown(mount / "own", NOBODY, NOBODY)
    wait_for_names(mount, {"own", "foreign"})
    program = shutil.copy(WUTONG, local_directory)
    listing = run_as_user(NOBODY, program, "interrupted", mount, "--json")
    assert parse_names(listing.stdout) == {"own"}
    refusal = run_as_user(NOBODY, program, "interrupted", mount, "--clear")
    assert "permission denied" in refusal.stderr
    wait_for_names(mount, {"own", "foreign"})
