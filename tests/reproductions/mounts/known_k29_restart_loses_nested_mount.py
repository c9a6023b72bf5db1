#!/usr/bin/python3
"""Mounts nested in a Wutong mount are not detached.

Trigger: a tmpfs is mounted in node 2's mount, and the node is restarted in order. A file that is
then written to that path goes to the directory under the tmpfs, without an error.
Control: no restart.
"""

import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case


def check_nested_mount(cluster):
    path = cluster.mounts[2] / "scratch"
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", path], check=True, timeout=30)
    (path / "before").touch()
    if not IS_CONTROL:
        cluster.stop_node(2)
        cluster.start_node(2)
    result = Program(path=path).try_source("(path / 'after').touch() or sorted(os.listdir(path))")
    return Verdict(
        result.value == ["after", "before"] or bool(result.error),
        "['after', 'before'] or an error",
        result.error or result.value,
    )


run_case(check_nested_mount)
