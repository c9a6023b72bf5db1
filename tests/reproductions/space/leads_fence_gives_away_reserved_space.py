#!/usr/bin/python3
"""A fence gives the space that write reserved to the peers, and close then fails with ENOSPC.

Trigger: one pause of a node without a disk, so no repair runs. Node 3 writes 64 files of 1 MiB,
keeps them open, and is paused until it is fenced. Node 0 fills the cluster. Node 3 resumes and
closes its files. With --control, the pause is omitted.
"""

import errno
import itertools
import os

import search_path  # noqa: F401

from history_support import wait_until_fenced
from leads_support import Worker
from storage_support import MIB, make_contents, run_scenario

FILE_COUNT = 64


def write_open_files(mount):
    descriptors = [
        os.open(mount / f"frame{index}", os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)
    ]
    contents = make_contents("frame", MIB)
    for descriptor in descriptors:
        assert os.write(descriptor, contents) == MIB
    return descriptors


def close_files(descriptors):
    """Returns the errno name of each close that fails."""
    errors = []
    for descriptor in descriptors:
        try:
            os.close(descriptor)
        except OSError as error:
            errors.append(errno.errorcode[error.errno])
    return errors


def fill_cluster(mount):
    contents = make_contents("filler", MIB)
    for index in itertools.count():
        try:
            (mount / f"filler{index}").write_bytes(contents)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            return


def close_after_fence(environment):
    cluster = environment.start_cluster(4, "256M", {"3:has_disk": False, "memory_budget": "1G"})
    writer = Worker()
    environment.callback(writer.process.kill)
    descriptors = writer.call_function(write_open_files, cluster.mounts[3])
    if environment.is_control:
        fill_cluster(cluster.mounts[0])
    else:
        with cluster.keep_nodes_paused(3):
            wait_until_fenced(cluster, 3, observer_index=0)
            fill_cluster(cluster.mounts[0])
    errors = writer.call_function(close_files, descriptors, timeout=120)
    return (
        not errors,
        f"{FILE_COUNT} successful closes",
        (f"{len(errors)} failures {sorted(set(errors))}"),
    )


run_scenario(close_after_fence)
