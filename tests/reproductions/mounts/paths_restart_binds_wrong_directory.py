#!/usr/bin/python3
"""A restart keeps a nested bind mount on its directory, or makes its path fail.

Trigger: on node 2, `current` is a bind mount of `shot`. A peer renames `shot` to `archive` and
makes a new `shot`; `current` still shows the renamed directory, as on ext4. After an orderly
restart of node 2 it shows the new one, and a write through it overwrites that one's file.
Control: no restart.
"""

import subprocess

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, wait_until
from names_support import get_outcome


def check_bind_mount(cluster):
    peer, _, mount = cluster.mounts
    for name in ("shot", "current"):
        (mount / name).mkdir()
    subprocess.run(["mount", "--bind", mount / "shot", mount / "current"], check=True, timeout=30)
    (mount / "current/frame").write_text("first shot")
    (peer / "shot").rename(peer / "archive")
    (peer / "shot").mkdir()
    (peer / "shot/frame").write_text("second shot")
    assert (mount / "current/frame").read_text() == "first shot"
    if not IS_CONTROL:
        cluster.stop_node(2)
        cluster.start_node(2)
        wait_until(lambda: cluster.is_node_ready(2))
    outcome = get_outcome((mount / "current/frame").write_text, "first shot, edited")
    contents = (peer / "shot/frame").read_text()
    return Verdict(contents == "second shot", "'second shot' in shot/frame",
                   f"{contents!r}; the write to current/frame gave {outcome}")


run_case(check_bind_mount)
