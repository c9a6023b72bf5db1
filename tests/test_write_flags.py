"""RWF_APPEND appends after a peer's bytes, although the kernel has an older size."""

import errno
import functools
import os

import pytest

import asynchronous_io as aio
from posix_support import MIB, requires_root, run_command

APPENDS = {
    "pwritev2": lambda descriptor, record, flags: os.pwritev(descriptor, [record], 0, flags),
    "aio": functools.partial(aio.run_aio_request, aio.IOCB_CMD_PWRITE),
    "io_uring": functools.partial(aio.run_io_uring_request, aio.IORING_OP_WRITE),
}
APPEND_SOURCE = """
#define _GNU_SOURCE
#include <sys/uio.h>
int main(void) { return pwritev2(0, &(struct iovec){"local", 5}, 1, 0, RWF_APPEND) != 5; }
"""


@requires_root
@pytest.mark.parametrize("flags", [0, os.RWF_APPEND])
@pytest.mark.parametrize("size", [2, 3 * MIB])
@pytest.mark.parametrize("interface", APPENDS)
def test_write_at_outdated_size(directories, interface, size, flags):
    local, peer, observer = (directory / "log" for directory in directories)
    record = b"L" * size
    with local.open("wb", buffering=0) as file:
        with peer.open("ab") as peer_file:
            peer_file.write(b"peer")
        result = APPENDS[interface](file.fileno(), record, flags)
        if interface == "io_uring" and result == -errno.EAGAIN:
            result = APPENDS[interface](file.fileno(), record, flags)
        assert result == size
    assert observer.read_bytes() == (b"peer" + record if flags else record + b"peer"[size:])


@requires_root
def test_32_bit_program_appends_at_outdated_size(directories, tmp_path):
    run_command("gcc", "-m32", "-xc", "-", "-o", tmp_path / "append", input=APPEND_SOURCE)
    local, peer, observer = (directory / "log" for directory in directories)
    with local.open("wb", buffering=0) as file:
        peer.write_bytes(b"peer")
        run_command(tmp_path / "append", stdin=file)
    assert observer.read_bytes() == b"peerlocal"


@requires_root
@pytest.mark.xfail(raises=AssertionError, reason="the node cannot read the flags, and gives EAGAIN")
def test_io_uring_write_at_outdated_size_needs_no_retry(directories):
    with open(directories[0] / "log", "wb", buffering=0) as file:
        (directories[1] / "log").write_bytes(b"peer")
        assert APPENDS["io_uring"](file.fileno(), b"L", 0) == 1
