#!/usr/bin/python3
"""copy_file_range and sendfile from a descriptor that stays open return a peer's new bytes cut to
the old size.

Trigger: node 0 keeps a file open, and node 1 rewrites it with longer contents and closes it. No
fault. With --control, node 0 calls fstat first.
"""

import os
import time

import search_path  # noqa: F401
from data_support import IS_CONTROL, run_case

OLD_CONTENTS, NEW_CONTENTS = b"a" * 100, b"b" * 300


def check_copy(cluster):
    (cluster.mounts[1] / "source").write_bytes(OLD_CONTENTS)
    source = os.open(cluster.mounts[0] / "source", os.O_RDONLY)
    assert os.pread(source, 1000, 0) == OLD_CONTENTS
    (cluster.mounts[1] / "source").write_bytes(NEW_CONTENTS)
    time.sleep(5)
    if IS_CONTROL:
        os.fstat(source)
    with open(cluster.mounts[0] / "copy", "wb") as copy:
        while os.copy_file_range(source, copy.fileno(), 1000) > 0:
            pass
    contents = (cluster.mounts[0] / "copy").read_bytes()
    return contents != NEW_CONTENTS, (
        f"expected {len(NEW_CONTENTS)} bytes of b'b' 5 s after the peer's close, got "
        f"{len(contents)} of {contents[:1]}"
    )


run_case(check_copy, 3)
