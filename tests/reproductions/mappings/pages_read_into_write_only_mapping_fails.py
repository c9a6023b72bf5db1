#!/usr/bin/python3
"""A read into a shared mapping that has only PROT_WRITE fails with EFAULT.

Trigger (one process, no fault): the source is open with O_RDWR (before Linux 6.6: O_DIRECT), and
the destination is mapped with PROT_WRITE. With --control, the mapping also has PROT_READ.
"""

import mmap
import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case

CONTENTS = b"x" * 16384


def check_read(cluster):
    mount, peer_mount, _ = cluster.mounts
    (mount / "source").write_bytes(CONTENTS)
    direct_flag = os.O_DIRECT if os.uname().release.startswith("6.1.") else 0
    source = os.open(mount / "source", os.O_RDWR | direct_flag)
    target = os.open(mount / "copy", os.O_CREAT | os.O_RDWR, 0o644)
    os.ftruncate(target, len(CONTENTS))
    with mmap.mmap(target, 0, prot=mmap.PROT_WRITE | (mmap.PROT_READ * IS_CONTROL)) as mapping:
        try:
            result = os.readv(source, [mapping])
        except OSError as error:
            result = error
    os.close(target)
    stored_size = (peer_mount / "copy").read_bytes().count(b"x")
    return Verdict(
        result == stored_size == len(CONTENTS),
        f"{len(CONTENTS)} bytes read and stored",
        f"{result} and {stored_size} stored",
    )


run_case(check_read)
