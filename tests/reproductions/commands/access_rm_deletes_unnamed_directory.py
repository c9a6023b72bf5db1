#!/usr/bin/python3
"""`wutong rm -r '[final]'` deletes the directory `final`, keeps `[final]`, and exits with 0.

Trigger: an argument that starts with "[" and ends with "]", also after "--" and from a glob. The
parser removes the brackets and splits the rest at commas. So `wutong rm -r -- */*` in a scratch
directory deletes ../assets if a user has created "[../assets]" there.
Control: the same names with parentheses.
"""

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case, run_command


def enclose_name(name):
    return f"({name})" if IS_CONTROL else f"[{name}]"


def check_removal(workspace):
    cluster = workspace.start_cluster(2)
    mount, peer_mount = cluster.mounts
    kept_paths = ["final", "sh010", "sh020", "assets"]
    removed_paths = [
        enclose_name("final"),
        enclose_name("sh010,sh020"),
        "scratch/" + enclose_name("../assets"),
    ]
    for path in kept_paths + removed_paths:
        (mount / path).mkdir(parents=True)
        (mount / path / "frame.0001.exr").write_text(path)

    for path in removed_paths[:2]:
        cluster.run_wutong("rm", "-r", "--", path, cwd=mount, check=False)
    run_command(
        "sh", "-c", '"$0" rm -r -- */*', workspace.program, cwd=mount / "scratch", check=False
    )

    lost_paths = [
        path for path in kept_paths if not (peer_mount / path / "frame.0001.exr").exists()
    ]
    return (
        not lost_paths,
        f"rm of {removed_paths} deletes nothing else",
        f"other deleted directories: {lost_paths}",
    )


run_case(check_removal)
