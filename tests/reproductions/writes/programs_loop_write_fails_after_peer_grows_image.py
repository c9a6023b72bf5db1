#!/usr/bin/python3
"""A loop device loses a write at the old end of an image that a peer has enlarged.

Trigger (no fault): `truncate` on a peer, `losetup --set-capacity`, and a write to the start of the
new space. With --control, `truncate` runs on the node of the loop device.
"""

import os
import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Verdict, run_case

CONTENTS = b"x" * MIB


def run_losetup(*arguments):
    return subprocess.check_output(["losetup", *arguments], text=True, timeout=30).strip()


def check_write(cluster):
    paths = [mount / "image" for mount in cluster.mounts]
    paths[0].write_bytes(bytes(MIB))
    device_path = run_losetup("--find", "--show", paths[0])
    descriptor = os.open(device_path, os.O_RDWR)
    run_losetup("--detach", device_path)  # Takes effect at the last close.
    os.truncate(paths[0 if IS_CONTROL else 1], 2 * MIB)
    assert paths[0].stat().st_size == 2 * MIB
    run_losetup("--set-capacity", device_path)
    assert os.pwrite(descriptor, CONTENTS, MIB) == MIB
    outcome = "success"
    try:
        os.fsync(descriptor)
    except OSError as error:
        outcome = error.strerror
    os.close(descriptor)
    stored_size = paths[2].read_bytes().count(b"x")
    return Verdict(
        outcome == "success" and stored_size == MIB,
        f"success from fsync and {MIB} stored bytes",
        f"{outcome} and {stored_size}",
    )


run_case(check_write)
