"""File contents that identify themselves, so that a reader needs no contact with the writer."""

import hashlib
import random
import re

PARTIAL = "partial"  # A proper prefix of some contents; the empty file too.
MIXED = "mixed"  # Anything else that no client wrote as a whole.
MIN_SIZE = 32
LOG_LINE_SIZE = 16

_HEADER = re.compile(rb"([0-9a-f]{12}):([1-9][0-9]{1,7})\n")


def create_version(generator: random.Random, size: int) -> str:
    """Returns a unique name for new contents of `size` bytes."""
    return f"{generator.getrandbits(48):012x}:{max(size, MIN_SIZE)}"


def get_version_size(version: str) -> int:
    return int(version.partition(":")[2])


def generate_contents(version: str) -> bytes:
    header = version.encode() + b"\n"
    return header + random.Random(version).randbytes(get_version_size(version) - len(header))


def parse_version(contents: bytes) -> str | None:
    match = _HEADER.match(contents)
    return match[0].decode().strip() if match else None


def identify_contents(contents: bytes) -> str:
    """Returns the version whose every byte `contents` has, PARTIAL or MIXED."""
    version = parse_version(contents)
    if version is None:
        return MIXED if contents else PARTIAL
    expected = generate_contents(version)
    if contents == expected:
        return version
    return PARTIAL if expected.startswith(contents) else MIXED


def compute_digest(contents: bytes) -> str:
    """Names any contents in the form of a version, for files whose writer keeps a copy."""
    return f"{hashlib.sha256(contents).hexdigest()[:12]}:{len(contents)}"


def split_log(contents: bytes) -> list[str]:
    return [contents[offset:offset + LOG_LINE_SIZE].decode("latin-1").removesuffix("\n")
            for offset in range(0, len(contents), LOG_LINE_SIZE)]
