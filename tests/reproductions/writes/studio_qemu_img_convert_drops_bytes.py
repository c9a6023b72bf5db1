#!/usr/bin/python3
"""`qemu-img convert` of a closed raw image on the mount produces an identical image.

Trigger (no fault): `rsync -aS` copies an ext4 image to the mount. SEEK_DATA then returns offsets
within a sector, and qemu-img treats each such sector as zeros. With --control, the same
commands use a local directory. Needs qemu-utils.
"""

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_command, run_program


def check_image_conversion(cluster):
    source, converted = cluster.directory / "source.raw", cluster.directory / "converted.raw"
    run_command("/sbin/mkfs.ext4", "-q", "-d", "docs", source, "16M")
    writer, reader = [cluster.directory] * 2 if IS_CONTROL else cluster.mounts[:2]
    run_command("rsync", "-aS", source, writer / "image.raw")
    expected = source.read_bytes()
    assert (reader / "image.raw").read_bytes() == expected
    run_command("qemu-img", "convert", "-f", "raw", "-O", "raw", reader / "image.raw", converted)
    wrong_count = sum(
        first != second for first, second in zip(expected, converted.read_bytes(), strict=True)
    )
    print(
        "e2fsck of the result exits with", run_program("/sbin/e2fsck", "-fn", converted).returncode
    )
    return (
        wrong_count > 0,
        f"expected 0 wrong bytes after qemu-img exited with 0, got {wrong_count}",
    )


run_case(check_image_conversion)
