#!/usr/bin/python3
"""Seconds after a peer's chmod of a directory, a user's open is checked against the old mode.

Trigger (no fault): jobs of an ordinary user on node 1 have a directory as their working
directory. Node 1 looks up many other files, as `find` or a backup does. Node 0 then changes the
directory's mode. One second later, the jobs open a file in it at the same time. Half of the
directories go from 0755 to 0700, and the others from 0700 to 0755. With --control, node 1 looks
up no other files.
"""

import errno
import multiprocessing
import os
import time
from pathlib import Path

import search_path  # noqa: F401

from history_support import run_case, start_call

MODE_CHANGES = [(0o755, 0o700), (0o700, 0o755)] * 4
JOB_COUNT = 3
OTHER_FILE_COUNT = 40000  # Exceeds the capacity of InodeTable.
CREATOR_COUNT = 4
USER_ID = 4321


def read_in_directory(directory, start_time, delay):
    """Returns "ok", or the name of the errno."""
    os.chdir(directory)
    os.setuid(USER_ID)
    while not start_time.value:
        time.sleep(0.2)
    time.sleep(max(0, start_time.value + delay - time.monotonic()))
    try:
        Path("contract.txt").read_text()
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


def create_files(directory):
    directory.mkdir()
    for index in range(OTHER_FILE_COUNT // CREATOR_COUNT):
        os.mknod(directory / str(index))


def open_after_chmod(cluster, is_control):
    os.umask(0o022)
    peer_mount, mount = cluster.mounts[:2]
    for wait in [
        start_call(create_files, peer_mount / f"other{index}") for index in range(CREATOR_COUNT)
    ]:
        wait()
    start_time = multiprocessing.RawValue("d", 0)
    calls = []
    for index, (old_mode, _) in enumerate(MODE_CHANGES):
        (peer_mount / f"shot{index}").mkdir(old_mode)
        (peer_mount / f"shot{index}/contract.txt").write_text("confidential")
        calls.append(
            [
                start_call(read_in_directory, mount / f"shot{index}", start_time, index / 10)
                for _ in range(JOB_COUNT)
            ]
        )
    time.sleep(2)
    if not is_control:
        for path in mount.glob("other*/*"):
            path.stat()
    for index, (_, new_mode) in enumerate(MODE_CHANGES):
        (peer_mount / f"shot{index}").chmod(new_mode)
    start_time.value = time.monotonic() + 1
    grant_count = refusal_count = 0
    for (old_mode, new_mode), directory_calls in zip(MODE_CHANGES, calls):
        outcomes = [get_outcome() for get_outcome in directory_calls]
        print(f"mode {old_mode:04o} to {new_mode:04o}: {outcomes}")
        if new_mode == 0o700:
            grant_count += outcomes.count("ok")
        else:
            refusal_count += outcomes.count("EACCES")
    return grant_count or refusal_count, (
        f"expected every open to follow the new mode, got {grant_count} reads in a 0700 directory "
        f"of another user and {refusal_count} EACCES in a 0755 directory"
    )


run_case(open_after_chmod, timeout=300)
