#!/usr/bin/python3
"""A reader that is suspended with SIGSTOP or Ctrl-Z makes other programs on its node hang on the
file.

Trigger: a program on node 1 reads a file in a loop and is stopped. Node 0 rewrites the file.
`cat` on node 1 then hangs until the reader is continued. With --control, the reader keeps
running.
"""

import os
import signal
import subprocess
import time

import search_path  # noqa: F401

from data_support import IS_CONTROL, MIB, run_case

TIMEOUT_SECONDS = 15


def stop_reader(cluster):
    peer, local, _ = (mount / "texture" for mount in cluster.mounts)
    peer.write_bytes(b"a" * 4 * MIB)
    if (reader_pid := os.fork()) == 0:
        descriptor, buffer = os.open(local, os.O_RDONLY), bytearray(4 * MIB)
        while True:
            os.preadv(descriptor, [buffer], 0)
    time.sleep(2)
    if not IS_CONTROL:
        os.kill(reader_pid, signal.SIGSTOP)
    time.sleep(0.2)
    peer.write_bytes(b"b" * 5 * MIB)
    command = subprocess.Popen(["cat", local], stdout=subprocess.DEVNULL)
    try:
        return command.wait(
            TIMEOUT_SECONDS
        ) != 0, f"expected exit status 0 of cat, got {command.returncode}"
    except subprocess.TimeoutExpired:
        os.kill(reader_pid, signal.SIGCONT)
        command.wait(TIMEOUT_SECONDS)
        return (
            True,
            f"expected cat to return, got a hang of {TIMEOUT_SECONDS} s that ended with the "
            "reader's SIGCONT",
        )


run_case(stop_reader, 3, timeout=60)
