#!/usr/bin/python3
"""A fence drops the mapped stores of a file that no other node has opened.

Trigger: a program removes a file's header in place: it moves the rest down through a mapping, and
then calls ftruncate. Its node is paused between the two steps, and resumes after the fence.
Control: the node is not paused.
"""

import contextlib
import os

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case, wait_for_fence

HEADER, BODY = os.urandom(100), os.urandom(10000)


def check_contents(cluster):
    (cluster.mounts[0] / "frame").write_bytes(HEADER + BODY)
    editor = Program(path=cluster.mounts[0] / "frame")
    editor.run_source("descriptor = os.open(path, os.O_RDWR); mapping = mmap.mmap(descriptor, 0)")
    editor.run_source(f"mapping.move(0, {len(HEADER)}, {len(BODY)})")
    with contextlib.nullcontext() if IS_CONTROL else cluster.keep_nodes_paused(0):
        editor.send_source(f"os.ftruncate(descriptor, {len(BODY)})")
        if not IS_CONTROL:
            wait_for_fence(cluster, 0, observer_index=1)
    print(f"ftruncate: {editor.read_result()}")
    error = editor.try_source("mapping.close(); os.close(descriptor)").error
    contents = (cluster.mounts[1] / "frame").read_bytes()
    wrong_count = sum(actual != expected for actual, expected in zip(contents, BODY))
    return Verdict(
        contents == BODY and not error,
        "the moved bytes and no error",
        f"{wrong_count} wrong bytes and {error or 'no error'}",
    )


run_case(check_contents)
