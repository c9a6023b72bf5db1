#!/usr/bin/python3
"""During a peer's `setfacl -b`, a user reads a file that neither the old nor the new state permits.

Trigger (no fault): node 0 alternates a directory between mode 0700 and an ACL that admits one
other user, as `setfacl -m u:1111:rwx` and `setfacl -b` do. A member of the directory's group,
which has no rights in either state, repeats an open of a file in it on node 1. With --control,
node 0 alternates between the ACLs of two other users instead.
"""

import multiprocessing
import os
import random
import struct
import time

import search_path  # noqa: F401

from history_support import run_case, start_call

ROUND_COUNT = 2000
READER_ID = 4321
ACL_NAME = "system.posix_acl_access"
ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER = 1, 2, 4, 16, 32


def encode_acl(user_id):
    """Admits the owner, and `user_id` unless it is None."""
    entries = [(ACL_USER_OBJ, 7, -1), (ACL_GROUP_OBJ, 0, -1), (ACL_OTHER, 0, -1)]
    if user_id is not None:
        entries += [(ACL_USER, 7, user_id), (ACL_MASK, 7, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in sorted(entries))


def count_successful_reads(path, is_finished):
    os.setgroups([])
    os.setgid(READER_ID)
    os.setuid(READER_ID)
    read_count = 0
    while not is_finished.value:
        try:
            read_count += path.read_text() == "confidential"
        except PermissionError:
            pass
    return read_count


def read_during_acl_changes(cluster, is_control):
    os.umask(0o022)
    directory = cluster.mounts[0] / "private"
    directory.mkdir(0o700)
    os.chown(directory, 0, READER_ID)
    (directory / "contract.txt").write_text("confidential")
    is_finished = multiprocessing.RawValue("b", False)
    get_read_count = start_call(
        count_successful_reads, cluster.mounts[1] / "private/contract.txt", is_finished
    )
    for _ in range(ROUND_COUNT):
        for user_id in (1111, 2222 if is_control else None):
            os.setxattr(directory, ACL_NAME, encode_acl(user_id))
            time.sleep(random.uniform(0, 0.001))
    is_finished.value = True
    read_count = get_read_count()
    return read_count, (
        f"expected EACCES from every open during {ROUND_COUNT} rounds, got "
        f"{read_count} successful reads"
    )


run_case(read_during_acl_changes)
