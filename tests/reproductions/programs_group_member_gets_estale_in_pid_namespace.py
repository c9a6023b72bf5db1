#!/usr/bin/python3
"""On a node in a PID namespace, permitted calls of a supplementary group's member give ESTALE.

Trigger (no fault, no peer): node 2 runs in its own PID namespace, as in a container. Three members
of a project's group each move a directory of their own between two parents. With --control, node 2
runs in the namespace of its callers.
"""

import collections
import multiprocessing
import os
import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, local_cluster, run_case, wait_until
from names_support import get_outcome

PROJECT_GID, FIRST_UID, USER_COUNT, RENAME_COUNT = 500, 1000, 3, 100


def move_directory(mount, index, results):
    os.setgroups([PROJECT_GID])
    os.setgid(FIRST_UID + index)
    os.setuid(FIRST_UID + index)
    paths, outcomes = [mount / f"{parent}/shot{index}" for parent in ("work", "final")], []
    for _ in range(RENAME_COUNT):
        outcomes.append(get_outcome(os.rename, *paths))
        if outcomes[-1] == "ok":
            paths.reverse()
    results.put(outcomes)


def check_renames(cluster):
    mount = cluster.mounts[2]
    if not IS_CONTROL:
        cluster.stop_node(2)
        subprocess.Popen(
            ["unshare", "--pid", "--fork", "--kill-child", local_cluster.WUTONG, "node", "run",
             "--config", cluster.get_config_path(2)],
            stderr=subprocess.DEVNULL,
        )
        wait_until(lambda: os.access(mount, os.R_OK))
    for name in ["work", "final", *(f"work/shot{index}" for index in range(USER_COUNT))]:
        (mount / name).mkdir()
        os.chown(mount / name, 0, PROJECT_GID)
        (mount / name).chmod(0o2770)
    results = multiprocessing.Queue()
    for index in range(USER_COUNT):
        multiprocessing.Process(target=move_directory, args=(mount, index, results)).start()
    counts = collections.Counter(outcome for _ in range(USER_COUNT) for outcome in results.get())
    return Verdict(set(counts) == {"ok"}, "only successful renames", str(dict(counts)))


run_case(check_renames)
