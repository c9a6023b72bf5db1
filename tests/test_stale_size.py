"""Calls for which the kernel uses its own copy of a file's size, without a request."""

import os

import pytest


@pytest.mark.xfail(reason="the node corrects the size of an idle descriptor once per second",
                   raises=AssertionError)
def test_sendfile_has_peer_append_at_once(directories, tmp_path):
    (directories[1] / "log").write_bytes(b"first")
    with (directories[0] / "log").open("rb") as source, (tmp_path / "copy").open("wb") as copy:
        assert source.read() == b"first"
        for expected_size in range(10, 60, 5):
            with (directories[1] / "log").open("ab") as log:
                log.write(b"later")
            assert os.sendfile(copy.fileno(), source.fileno(), 0, 1000) == expected_size
