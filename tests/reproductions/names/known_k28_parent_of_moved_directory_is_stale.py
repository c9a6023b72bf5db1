#!/usr/bin/python3
"""Working directories in a directory that a peer moves stay coherent.

Trigger: a peer moves a program's working directory from old/ to new/. The program then calls
getcwd, reads ../settings and writes ../frame.
Control: the move is made on the program's own node.
"""

import time

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case


def check_parent(cluster):
    for name in ("old", "new"):
        (cluster.mounts[0] / name).mkdir()
        (cluster.mounts[0] / name / "settings").write_text(name)
    (cluster.mounts[0] / "old/work").mkdir()
    program = Program(path=cluster.mounts[2] / "old/work")
    program.run_source("os.chdir(path)")
    mount = cluster.mounts[2 if IS_CONTROL else 0]
    (mount / "old/work").rename(mount / "new/work")
    time.sleep(3)
    results = {
        "getcwd": program.try_source("os.getcwd().split('/')[-2]"),
        "read": program.try_source("open('../settings').read()"),
    }
    program.try_source("open('../frame', 'w').close()")
    values = {name: result.error or result.value for name, result in results.items()}
    values["write"] = "".join(path.parent.name for path in cluster.mounts[0].glob("*/frame"))
    return Verdict("old" not in values.values(), "the parent 'new' or an error", values)


run_case(check_parent)
