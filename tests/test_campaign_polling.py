"""The campaign's reader of growing files reports only what the file system has returned."""

import random

import pytest

from campaign.contents import PARTIAL, create_version, generate_contents
from campaign.descriptor_calls import GROWING_FILE_SIZE, poll_contents


@pytest.mark.parametrize("missing_byte_count", [0, 1])
def test_polling_reads_to_end_of_file_after_deadline(tmp_path, missing_byte_count):
    version = create_version(random.Random(1), GROWING_FILE_SIZE)
    path = tmp_path / "frame"
    path.write_bytes(generate_contents(version)[:GROWING_FILE_SIZE - missing_byte_count])
    with path.open("rb") as file:
        assert poll_contents(file.fileno(), 0) == (PARTIAL if missing_byte_count else version)
