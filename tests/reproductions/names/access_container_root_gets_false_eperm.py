#!/usr/bin/python3
"""Root of a user namespace gets EPERM or EACCES for calls that the kernel has permitted.

Trigger: a container with remapped ids (rootless Podman, Docker's userns-remap, LXC) acts as its
root on files of its other users: it unlinks one in a sticky directory, and calls chmod, chown
and mkdir after a peer has changed the mode.
Control: the same calls on a local directory.
"""

import ctypes
import errno
import multiprocessing
import os
from pathlib import Path

import search_path  # noqa: F401
from access_support import IS_CONTROL, SetupError, run_case, set_user

CLONE_NEWUSER = 0x10000000
FIRST_ID, RENDER_ID = 100_000, 101_000
CALLS = {
    "unlink": lambda root: os.unlink(root / "tmp/frame"),
    "chmod": lambda root: os.chmod(root / "chmod", 0o755),
    "chown": lambda root: os.chown(root / "chown", 0, 0),
    "mkdir": lambda root: os.mkdir(root / "mkdir/output"),
}


def run_in_container(connection, root):
    connection.send(ctypes.CDLL(None).unshare(CLONE_NEWUSER))
    connection.recv()
    set_user(0)
    errors = {}
    for name, call in CALLS.items():
        try:
            call(root)
        except OSError as error:
            errors[name] = errno.errorcode[error.errno]
    connection.send(errors)


def check_calls(workspace):
    root, peer_root = [workspace.directory] * 2 if IS_CONTROL else workspace.start_cluster(2).mounts
    (root / "tmp").mkdir()
    (root / "tmp").chmod(0o1777)
    (root / "tmp/frame").touch()
    os.chown(root / "tmp/frame", RENDER_ID, RENDER_ID)
    for name in ("chmod", "chown", "mkdir"):
        (root / name).mkdir()
        os.chown(root / name, RENDER_ID, RENDER_ID)
        (peer_root / name).chmod(0o750)

    connection, child_connection = multiprocessing.Pipe()
    container = multiprocessing.Process(target=run_in_container, args=(child_connection, root))
    container.start()
    if connection.recv() != 0:
        raise SetupError("unshare(CLONE_NEWUSER) failed")
    for name in ("uid_map", "gid_map"):
        Path(f"/proc/{container.pid}/{name}").write_text(f"0 {FIRST_ID} 65536\n")
    connection.send(None)
    errors = connection.recv()
    return not errors, f"{list(CALLS)} succeed", errors or "no error"


run_case(check_calls)
