#!/usr/bin/python3
"""A mount behaves like a local file system, also between nodes.

Trigger: programs on two nodes take an exclusive flock on one directory, as `flock DIRECTORY`
does.
Control: they lock a regular file.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case


def check_exclusion(cluster):
    (cluster.mounts[0] / "shot").touch() if IS_CONTROL else (cluster.mounts[0] / "shot").mkdir()
    programs = [Program(path=mount / "shot") for mount in cluster.mounts[:2]]
    source = "fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    holder_count = sum(not program.try_source(source).error for program in programs)
    return Verdict(holder_count <= 1, "at most 1 holder", holder_count)


run_case(check_exclusion)
