"""Calls for which the kernel uses its own copy of a file's size, without a request."""

import fcntl
import os

import pytest


@pytest.mark.parametrize("is_quiet", [False, True])
def test_sendfile_has_append_that_peer_has_closed(directories, tmp_path, is_quiet):
    (directories[1] / "log").write_bytes(b"first")
    with (directories[0] / "log").open("rb") as source, (tmp_path / "copy").open("wb") as copy:
        if not is_quiet:
            fcntl.flock(source, fcntl.LOCK_SH)
        assert all(os.pread(source.fileno(), 10, 0) == b"first" for _ in range(100))
        for expected_size in range(10, 60, 5):
            with (directories[1] / "log").open("ab") as log:
                log.write(b"later")
            assert os.sendfile(copy.fileno(), source.fileno(), 0, 1000) == expected_size


@pytest.mark.xfail(reason="the node corrects the size of an idle descriptor once per second",
                   raises=AssertionError, strict=True)
def test_sendfile_has_append_to_file_that_peer_keeps_open(directories, tmp_path):
    with ((directories[1] / "log").open("ab", buffering=0) as log,
          (directories[0] / "log").open("rb") as source, (tmp_path / "copy").open("wb") as copy):
        for expected_size in range(5, 55, 5):
            log.write(b"later")
            assert os.sendfile(copy.fileno(), source.fileno(), 0, 1000) == expected_size
