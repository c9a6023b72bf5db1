"""After a failed write, the node tells ftruncate(2) from the kernel's own truncation."""

import errno
import os

import pytest

from posix_support import requires_root

MAX_FILE_SIZE = 1 << 50


@requires_root
@pytest.mark.parametrize("size", [0, 5, 9])
def test_ftruncate_after_failed_write_takes_effect(directories, size):
    local, peer, _ = (directory / "log" for directory in directories)
    local.write_bytes(b"first")
    with local.open("r+b", buffering=0) as file:
        with peer.open("ab") as peer_file:
            peer_file.write(b"peer")
        with pytest.raises(OSError, match=os.strerror(errno.EFBIG)):
            os.pwrite(file.fileno(), b"x", MAX_FILE_SIZE)
        os.ftruncate(file.fileno(), size)
    assert peer.read_bytes() == b"firstpeer"[:size]
