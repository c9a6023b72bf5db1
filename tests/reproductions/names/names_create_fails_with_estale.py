#!/usr/bin/python3
"""No call fails with ESTALE on a node without a fault.

Trigger (no fault): one node opens a name with O_CREAT and unlinks it, while two others create
and unlink a symbolic link of that name. With --control, they create regular files.
"""

import collections
import multiprocessing
import os
import time

import search_path  # noqa: F401
from names_support import IS_CONTROL, get_outcome, run_case

DURATION = 10


def create_file(path):
    os.close(os.open(path, os.O_CREAT | os.O_WRONLY))


def create_link(path):
    os.symlink("target", path)


def repeat_creates(path):
    while True:
        if get_outcome(create_file if IS_CONTROL else create_link, path) == "ok":
            get_outcome(os.unlink, path)


def check_creates(cluster):
    path, *peer_paths = (mount / "latest" for mount in cluster.mounts)
    for peer_path in peer_paths:
        multiprocessing.Process(target=repeat_creates, args=[peer_path]).start()
    outcomes = collections.Counter()
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline:
        outcomes[get_outcome(create_file, path)] += 1
        get_outcome(os.unlink, path)
    return set(outcomes) != {"ok"}, f"expected only successful opens, got {dict(outcomes)}"


run_case(check_creates)
