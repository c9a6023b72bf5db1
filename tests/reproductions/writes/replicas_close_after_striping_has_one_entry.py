#!/usr/bin/python3
"""When `fsync` and `close` return, a new file's name is on two machines, also after a loss.

Trigger: a program creates files and keeps them open. Further files then make their directory
striped, which moves the entries to other groups. A replica of a stripe is lost, and the program
flushes and closes its files. The loss of one more machine shows which entries had a second copy.
With --control, the directory is striped before the files are created.
"""

import itertools
import time

import search_path  # noqa: F401
from known_support import (
    DISKLESS_CONTROLLERS,
    IS_CONTROL,
    Program,
    Verdict,
    get_path_info,
    list_replica_indexes,
    run_case,
)
from local_cluster import run_wutong

STORAGE_INDEXES = range(3, 7)
NAMES = [f"frame{index}" for index in range(60)]
MAX_INLINE_ENTRY_COUNT = 64


def stripe_directory(directory):
    for index in range(MAX_INLINE_ENTRY_COUNT + 1):
        (directory / f"other{index}").touch()


def get_inode_replicas(path):
    return frozenset(list_replica_indexes(get_path_info(path)["inode_group"]))


def select_lost_nodes(directory, paths):
    """Returns two nodes that share no inode. The first has no replica of that of `directory`."""
    used_pairs = set(map(get_inode_replicas, [directory.parent, directory, *paths]))
    return min(
        pair
        for pair in itertools.permutations(STORAGE_INDEXES, 2)
        if frozenset(pair) not in used_pairs and pair[0] not in get_inode_replicas(directory)
    )


def close_after_loss(cluster):
    directory = cluster.mounts[0] / "shot"
    directory.mkdir()
    if IS_CONTROL:
        stripe_directory(directory)
    paths = [directory / name for name in NAMES]
    writer = Program(paths=paths)
    writer.run_source("descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]")
    writer.run_source("for descriptor in descriptors: os.write(descriptor, b'frame')")
    if not IS_CONTROL:
        stripe_directory(directory)
    first_index, second_index = select_lost_nodes(directory, paths)
    time.sleep(15)  # A substitute copies the writes of the last seconds.

    cluster.erase_nodes(first_index)
    time.sleep(5)
    writer.run_source("for descriptor in descriptors: os.fsync(descriptor); os.close(descriptor)")
    time.sleep(3)
    cluster.erase_nodes(second_index)
    time.sleep(4)
    run_wutong("accept-loss", cluster.mounts[1], "--delete-affected-files", timeout=150)
    reader = Program(directory=cluster.mounts[2] / directory.name)
    remaining_names = set(reader.run_source("os.listdir(directory)"))
    if sum(name.startswith("other") for name in remaining_names) > MAX_INLINE_ENTRY_COUNT:
        raise RuntimeError("no stripe was on the two lost nodes")
    missing_names = sorted(set(NAMES) - remaining_names)
    return Verdict(
        not missing_names,
        f"{len(NAMES)} closed names after the loss of one more machine",
        f"{len(missing_names)} missing names {missing_names[:3]}",
    )


run_case(close_after_loss, 7, "256M", DISKLESS_CONTROLLERS)
