"""Generates names with equal XXH3 hashes in a Wutong directory, as input for collision tests."""

import ctypes
import os
import struct

MODULUS = 1 << 64
FIRST_SECRET_WORD = 0xBE4BA423396CFEB8  # Of XXH3's published default secret.
AVALANCHE_FACTORS = (0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9)
FIRST_ENTRY_OFFSET = 3


def read_offsets(directory):
    """Returns d_off by name, for a directory with few entries."""
    descriptor = os.open(directory, os.O_RDONLY)
    buffer = ctypes.create_string_buffer(4096)
    size = ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer))
    os.close(descriptor)
    offsets, position = {}, 0
    while position < size:
        _, offset, record_size = struct.unpack_from("QQH", buffer, position)
        offsets[buffer.raw[position + 19:position + record_size].split(b"\0")[0]] = offset
        position += record_size
    return offsets


def list_seed_candidates(name, offset):
    """Returns the four seeds with which the one-byte `name` gets the d_off `offset`."""
    candidates = set()
    for low_bits in range(4):
        value = ((offset - FIRST_ENTRY_OFFSET) * 4 + low_bits) % MODULUS
        value = (value ^ value >> 32) * pow(AVALANCHE_FACTORS[1], -1, MODULUS) % MODULUS
        value = (
            (value ^ value >> 29 ^ value >> 58) * pow(AVALANCHE_FACTORS[0], -1, MODULUS) % MODULUS
        )
        value ^= value >> 33 ^ (name[0] * 0x01010001 | 0x100)
        candidates.add((value - (FIRST_SECRET_WORD >> 32 ^ FIRST_SECRET_WORD % 2**32)) % MODULUS)
    return candidates


def create_directory_and_names(parent, name_count, has_collisions):
    """Returns a new empty directory in `parent`, and `name_count` valid names of 240 bytes."""
    for index in range(100):
        directory = parent / f"directory.{index}"
        directory.mkdir()
        for name in "ab":
            (directory / name).touch()
        offsets = read_offsets(directory)
        for name in "ab":
            (directory / name).unlink()
        seeds = list_seed_candidates(b"a", offsets[b"a"]) & list_seed_candidates(
            b"b", offsets[b"b"]
        )
        # XXH3 multiplies bytes 8 to 15 by 0 if bytes 0 to 7 equal the seeded secret word.
        prefix = b"ordinary"
        if seeds and has_collisions:
            prefix = struct.pack("<Q", (FIRST_SECRET_WORD + seeds.pop()) % MODULUS)
        if b"\0" not in prefix and b"/" not in prefix:
            return directory, [
                prefix + b"%08d" % number + b"x" * 224 for number in range(name_count)
            ]
    raise RuntimeError("100 directories gave no valid prefix")
