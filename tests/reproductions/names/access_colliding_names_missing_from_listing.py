#!/usr/bin/python3
"""A listing of a quiet directory omits closed files whose names have the same hash.

Trigger: an ordinary user creates 600 files with one hash, and so with one readdir offset. Each
readdir call resumes after that offset, so root's ls, tar and du miss most of them on every node.
Control: 600 names of the same length with different hashes.
"""

import os

import search_path  # noqa: F401
from access_name_hashes import create_directory_and_names
from access_support import IS_CONTROL, run_case, run_in_child

USER_ID = 1001


def create_files(home):
    directory, names = create_directory_and_names(home, 600, not IS_CONTROL)
    os.chdir(directory)
    created_names = []
    for name in names:
        try:
            with open(name, "wb") as file:
                file.write(b"frame")
            created_names.append(name)
        except OSError:
            pass
    return directory.name, created_names


def check_listing(workspace):
    cluster = workspace.start_cluster(2)
    home = cluster.mounts[0] / "home"
    home.mkdir()
    os.chown(home, USER_ID, USER_ID)
    name, created_names = run_in_child(lambda: create_files(home), 100, uid=USER_ID)
    listings = [sorted(os.listdir(bytes(mount / "home" / name))) for mount in cluster.mounts]
    return (
        listings == [created_names] * 2,
        f"{len(created_names)} names on each node",
        [len(listing) for listing in listings],
    )


run_case(check_listing)
