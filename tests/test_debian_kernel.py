"""Runs test_kernel_features.py under Debian 12's kernel, whose FUSE lacks newer features."""

import re
import sys
from pathlib import Path

from posix_support import run_command

GUEST_TIMEOUT = 600


def test_features_work_on_debian_kernel():
    # timeout(1) signals the whole process group, and so QEMU too.
    output = run_command("timeout", GUEST_TIMEOUT, "scripts/run-on-debian-kernel.sh", "sh", "-c",
                         f"uname -r && {sys.executable} -m pytest -q tests/test_kernel_features.py",
                         cwd=Path(__file__).parents[1], timeout=None)
    assert re.search(r"^6\.1\..*^\d+ passed in", output, re.MULTILINE | re.DOTALL), output
