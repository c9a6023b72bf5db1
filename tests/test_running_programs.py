"""No node changes the file of a program that another node runs."""

import contextlib
import errno
import os
import shutil
import subprocess

import pytest

from posix_support import get_errno, run_command
from remote_interpreter import RemoteInterpreter


def test_peer_changes_program_only_after_it_exits(cluster):
    peer, _, local = (mount / "renderer" for mount in cluster.mounts)
    shutil.copy("/bin/cat", peer)
    with subprocess.Popen([local], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert get_errno(os.open, peer, os.O_WRONLY) == errno.ETXTBSY
        with cluster.keep_nodes_paused(2):
            cluster.wait_for_node_state(2, "down")
        local.stat()  # Waits for the rejoin.
        cluster.wait_for_recovery()
        assert get_errno(os.truncate, peer, 0) == errno.ETXTBSY
        assert process.communicate(b"frame", timeout=60)[0] == b"frame"
    for _ in range(50):
        shutil.copy("/bin/true", peer)
        run_command(local)


@pytest.mark.parametrize("command", [("chmod", "644"), ("setfacl", "--set=u::rw,u:1:r,g::r,o::r")])
def test_program_stays_busy_without_its_execute_permission(directories, command):
    peer, local, third = (directory / "renderer" for directory in directories)
    shutil.copy("/bin/cat", peer)
    with subprocess.Popen([local], stdin=subprocess.PIPE):
        run_command(*command, third)
        assert get_errno(os.truncate, peer, 0) == errno.ETXTBSY
    os.truncate(peer, 0)


def test_program_does_not_start_while_peer_has_it_open_for_writing(directories):
    peer, local, _ = (directory / "renderer" for directory in directories)
    shutil.copy("/bin/true", peer)
    with peer.open("r+b"):
        assert get_errno(run_command, local) == errno.ETXTBSY
    run_command(local)


def test_writer_of_executable_file_survives_fence_after_unlock(cluster):
    peer, _, local = (mount / "table" for mount in cluster.mounts)
    peer.touch(0o755)
    with RemoteInterpreter(local) as writer:
        for operation in ("LOCK_SH", "LOCK_UN"):
            assert writer.evaluate_expression(f"fcntl.flock(file, fcntl.{operation})") == "None"
        with cluster.keep_nodes_paused(2):
            cluster.wait_for_node_state(2, "down")
        assert writer.evaluate_expression("file.write(b'row'), file.close()") == "(3, None)"


def test_buffered_write_does_not_change_program_that_started_during_fence(cluster):
    peer, _, local = (mount / "renderer" for mount in cluster.mounts)
    shutil.copy("/bin/cat", peer)
    with RemoteInterpreter(local) as writer, contextlib.ExitStack() as stack:
        assert writer.evaluate_expression("file.seek(0, os.SEEK_END) and file.write(b'new')") == "3"
        with cluster.keep_nodes_paused(2):
            contents = peer.read_bytes()  # Waits for the fence.
            result = get_errno(
                lambda: stack.enter_context(subprocess.Popen([peer], stdin=subprocess.PIPE)))
        assert writer.evaluate_expression("file.close()") == "None"
        assert result == errno.ETXTBSY or peer.read_bytes() == contents
    assert peer.read_bytes().endswith(b"new")
    run_command(peer, "/dev/null")


@pytest.mark.parametrize("chmod_node", [0, 1, 2])
def test_program_does_not_start_while_peer_is_creating_it(directories, chmod_node):
    peer, local, _ = (directory / "renderer" for directory in directories)
    with peer.open("wb", buffering=0) as file, open("/bin/true", "rb") as source:
        shutil.copyfileobj(source, file)
        local.stat()
        (directories[chmod_node] / "renderer").chmod(0o755)
        assert get_errno(run_command, local) == errno.ETXTBSY
    run_command(local)
