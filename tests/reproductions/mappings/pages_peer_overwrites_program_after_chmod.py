#!/usr/bin/python3
"""A peer can overwrite a running program after it has removed the execute permission.

Trigger (no fault): `chmod 644 PROGRAM`, then an open with O_TRUNC, both on another node. With
--control, there is no chmod.
"""

import shutil
import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case


def check_program(cluster):
    path, peer_path, _ = (mount / "cat" for mount in cluster.mounts)
    shutil.copy("/bin/cat", path)
    process = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    process.stdin.write(b"\n")
    process.stdout.readline()
    if not IS_CONTROL:
        peer_path.chmod(0o644)
    result = subprocess.run(["sh", "-c", ': > "$0"; sleep 0.5', peer_path], capture_output=True)
    process.communicate(b"\n", timeout=30)
    return Verdict(
        b"busy" in result.stderr and process.returncode == 0,
        "ETXTBSY and exit status 0",
        f"{result.stderr[-16:] or 'no error'} and exit status {process.returncode}",
    )


run_case(check_program)
