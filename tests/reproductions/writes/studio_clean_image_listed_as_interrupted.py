#!/usr/bin/python3
"""`wutong interrupted` omits a file that was closed without a crash, a kill or an error.

Trigger (no fault): an ext4 image on the mount is loop-mounted, written and unmounted. The manual
says to delete the listed files. With --control, the image is mounted read-only.
"""

import time

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_command


def check_loop_image(cluster):
    image, target = cluster.mounts[0] / "project.img", cluster.directory / "loop"
    target.mkdir()
    run_command("/sbin/mkfs.ext4", "-q", image, "32M")
    commands = (
        'mount -o loop,ro "$0" "$1"'
        if IS_CONTROL
        else 'mount -o loop "$0" "$1" && date >"$1/notes"'
    )
    run_command("unshare", "--mount", "sh", "-c", commands + ' && umount "$1"', image, target)
    time.sleep(3)
    run_command("/sbin/e2fsck", "-fn", cluster.mounts[1] / image.name)
    output = " ".join(run_command("build/wutong", "interrupted", cluster.mounts[1]).split())
    return image.name in output, f"expected no listed file, got {output!r}"


run_case(check_loop_image)
