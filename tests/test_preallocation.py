"""The space that fallocate(2) has reserved."""

import contextlib
import os

from posix_support import MIB


def test_preallocated_space_outlasts_close(create_cluster):
    local, peer, _ = create_cluster(disk_size="160M").mounts
    with open(local / "frame", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 32 * MIB)
    with contextlib.suppress(OSError), open(peer / "cache", "wb", buffering=0) as file:
        while True:
            file.write(bytes(MIB))
    with open(local / "frame", "r+b") as file:
        file.write(bytes(32 * MIB))
