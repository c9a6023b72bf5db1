#!/usr/bin/python3
"""Fsck reads each group from its disk, `--data` reads every copy, and the exit status is 0 only if
the file system is clean.

Trigger: while the nodes run, one bit is flipped in every stored copy of a small file. `fsck
--data` runs, and then the cluster is restarted in order. If fsck has reported a clean file
system, every file must be readable after the restart.
Control: no bit is flipped.
"""

import contextlib
import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case
from package_disk_damage import damage_all_replicas, run_fsck


def check_fsck(cluster):
    mount = cluster.mounts[0]
    (mount / "shot").mkdir()
    files = {mount / f"shot/{number}": os.urandom(100) for number in range(300)}
    for path, contents in files.items():
        path.write_bytes(contents)
    cluster.stop()
    cluster.start()  # Opening a disk moves its journal into the index.
    assert run_fsck(mount, "--data") == (0, [])
    path = mount / "shot/150"
    if not IS_CONTROL:
        damage_all_replicas(cluster, files[path])
    exit_status, findings = run_fsck(mount, "--data")
    print(f"fsck --data: {exit_status=} {findings=}")
    cluster.stop()
    cluster.launch_nodes(0, 1, 2)
    with contextlib.suppress(AssertionError):
        cluster.wait_for_recovery(40)
    read = Program(path=path).try_source("path.read_bytes()", 30)
    return Verdict(
        exit_status != 0 or read.value == files[path],
        "fsck --data to fail or the file to be readable",
        f"exit status {exit_status} and {read.error or 'the contents'}",
    )


run_case(check_fsck, disk_size="128M")
