#!/usr/bin/python3
"""A caller with uid 0 and no capabilities changes the mode of a file that a peer has given away.

Trigger: the caller, as in `docker run --cap-drop ALL`, holds a read-only descriptor. A peer
gives the file to another user with mode 0600. The caller then calls fchmod and overwrites the
file.
Control: the same node changes the owner.
"""

import ctypes
import os
import struct

import search_path  # noqa: F401
from access_support import IS_CONTROL, SetupError, run_case, run_in_child

CAPABILITY_VERSION = 0x20080522
USER_ID = 1001


def overwrite_file(descriptor, path):
    if ctypes.CDLL(None).capset(struct.pack("Ii", CAPABILITY_VERSION, 0), bytes(24)) != 0:
        raise SetupError("capset failed")
    try:
        os.fchmod(descriptor, 0o666)
        path.write_text("overwritten")
    except OSError:
        pass


def check_owner(workspace):
    path, peer_path = (mount / "scene.usd" for mount in workspace.start_cluster(2).mounts)
    path.write_text("original")
    descriptor = os.open(path, os.O_RDONLY)
    changed_path = path if IS_CONTROL else peer_path
    os.chown(changed_path, USER_ID, USER_ID)
    changed_path.chmod(0o600)
    run_in_child(lambda: overwrite_file(descriptor, path), 30)
    actual = oct(peer_path.stat().st_mode & 0o777), peer_path.read_text()
    expected = "0o600", "original"
    return actual == expected, expected, actual


run_case(check_owner)
