"""A file gets a new name only together with the stores of its shared mappings."""

import mmap
import os

import pytest

from posix_support import rename_with_flags

RENAME_EXCHANGE = 2


def exchange_as_target(source, target):
    target.touch()
    rename_with_flags(target, source, RENAME_EXCHANGE)


@pytest.mark.parametrize("give_name", [os.rename, os.link, exchange_as_target])
def test_new_name_shows_mapped_stores(directories, give_name):
    local, peer, _ = directories
    (local / "temporary").write_bytes(bytes(5))
    with (local / "temporary").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"frame"
        give_name(local / "temporary", local / "frame")
        assert (peer / "frame").read_bytes() == b"frame"
